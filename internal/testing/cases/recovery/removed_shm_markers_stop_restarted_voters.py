#!/usr/bin/env -S python3 -B
"""Steps: the voters run with the default --runtime-dir. Their user's files in /dev/shm are deleted, as logind's RemoveIPC does at a logout, and the voters
keep running and take appends for 12 s. One voter is then down for good, and three others are stopped with SIGTERM and started again. No host reboots.
Expected: the cluster resumes once three run.
Control: nothing is deleted."""
import shutil
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, are_ready, expect, list_states, list_warnings, run_case, stop_members, wait_until


def start_with_default_runtime_directory(cluster, voters):
    for voter in voters:
        voter.start_with_flags("--role", "voter", "--name", voter.name, "--listen", voter.address, "--data-dir",
                               voter.data_directory, "--voters", ",".join(f"{peer.name}={peer.address}" for peer in cluster.voters))


def check_cluster_resumes():
    cluster = Cluster()
    start_with_default_runtime_directory(cluster, cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")
    survivor, restarted = cluster.voters[0], cluster.voters[1:4]
    survivor.append_events("before", 5)
    for path in [] if IS_CONTROL else list(Path("/dev/shm").iterdir()):  # The harness has mounted a private tmpfs there.
        shutil.rmtree(path.rename(path.with_suffix(".removed")))  # A voter may create its directory again during the removal.
    for index in range(12):
        survivor.append_events(f"second-{index}", 1)
        time.sleep(1)
    earlier_warnings = list_warnings(cluster.voters)
    stop_members(cluster.voters[4:])
    stop_members(restarted, signal.SIGTERM)
    start_with_default_runtime_directory(cluster, restarted)
    expect(survivor.try_append(20), f"four voters run and none rebooted, but no append is acknowledged within 20 s; states: {list_states(cluster.voters)}; "
                                    f"warnings before the restart: {earlier_warnings}")
    return "the cluster resumed"


run_case(check_cluster_resumes)
