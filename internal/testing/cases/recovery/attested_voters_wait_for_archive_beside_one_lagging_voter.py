#!/usr/bin/env -S python3 -B
"""Steps: one voter is stopped until the others have removed its last batch from their local windows. All hosts then lose power, and the archive
stays unreachable. Two current voters and the lagging one start on their intact disks, and the operator gives a true --attest-not-restored.
The variant empty instead starts all five without an attestation, one current voter on an empty disk.
Expected (docs/guarantees.md): the cluster resumes. CONTROL=1 leaves the archive intact."""
import os
import shutil
import signal
import time

from harness import (IS_CONTROL, QUORLOG, VARIANT, Cluster, create_archive_flags, expect, list_states, list_warnings, poll_until, run_case, run_command, start_members,
                     stop_members, wait_until)
from lib_design import append_random_events, get_local_start_offset

VARIANTS = ("attested", "empty")


def check_cluster_resumes():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    *current, lagging = cluster.voters
    current[0].append_events("first", 10)
    cluster.wait_until_archived(10)
    time.sleep(1)
    stop_members([lagging], signal.SIGTERM)
    append_random_events(current[0], "second", 60, 64 << 10)
    wait_until(lambda: min(map(get_local_start_offset, current)) > 30, "the removal of the first 30 events")
    stop_members(current)
    for voter in cluster.voters:
        voter.replace_runtime_directory()
    if not IS_CONTROL:
        os.rename("archive", "archive.unreachable")
    running = cluster.voters if VARIANT == "empty" else [*current[:2], lagging]
    if VARIANT == "empty":
        shutil.rmtree(current[3].data_directory)
    start_members(running)

    def attest_and_append():
        if VARIANT != "empty":  # Repeated, because a voter may not be listening yet.
            run_command(QUORLOG, "recover", "--servers", cluster.servers, "--attest-not-restored")
        return current[0].try_append(3)
    expect(poll_until(attest_and_append, 25), f"no append was acknowledged within 25 s; the states are {list_states(running)}, and the voters warn: {list_warnings(running)}")
    return "the cluster resumed"


run_case(check_cluster_resumes)
