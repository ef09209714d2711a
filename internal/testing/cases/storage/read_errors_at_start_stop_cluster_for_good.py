#!/usr/bin/env -S python3 -B
"""Steps: three of five voters are killed, without a reboot. At their next start, reads of the last segment fail with EIO, as during a short outage
of a storage path. No stored byte changes. The errors then end, and the three voters are started again.
Expected: all disks are intact, so the cluster resumes with every acknowledged event.
Control: no read fails. VOTER_COUNT=1 uses a single voter. FAILING_READS is strace's `when` expression (default 1+, every read). It needs strace."""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, are_ready, expect, list_warnings, poll_until, require, run_case, start_members, stop_members, wait_until
from lib_known import set_voter_count

VOTER_COUNT = int(os.environ.get("VOTER_COUNT", 5))


def start_with_read_errors(voter):
    segment_path = max((voter.data_directory / "log").glob("*.seg"))
    injection = "" if IS_CONTROL else f"-e inject=pread64:error=EIO:when={os.environ.get('FAILING_READS', '1+')}"
    wrapper = Path(f"failing-reads-{voter.name}").resolve()
    wrapper.write_text(f'#!/bin/sh\nexec strace -D -f -qq --seccomp-bpf -o {voter.name}.strace -P {segment_path} -e trace=pread64 {injection} {QUORLOG} "$@"\n')
    wrapper.chmod(0o755)
    voter.executable = wrapper
    voter.start_process()
    voter.executable = QUORLOG


def check_cluster_resumes():
    cluster = set_voter_count(Cluster(), VOTER_COUNT).start_until_ready()
    acknowledged = cluster.find_leader().append_events("payment", 5)
    affected = cluster.voters[:VOTER_COUNT // 2 + 1]
    time.sleep(1)
    stop_members(affected)
    for voter in affected:
        start_with_read_errors(voter)
    wait_until(lambda: all(voter.process.poll() is not None or voter.get_status() for voter in affected), "the voters to exit or answer")
    time.sleep(2)
    error_counts = [Path(f"{voter.name}.strace").read_text().count("INJECTED") for voter in affected]
    require(IS_CONTROL or all(error_counts), f"the counts of failed reads are {error_counts}")
    stop_members([voter for voter in affected if voter.process.poll() is None])
    start_members(affected)
    expect(poll_until(lambda: are_ready(cluster.voters), 20), f"20 s after a restart without errors, the cluster is not ready; earlier failed reads: "
           f"{error_counts}; warnings: {list_warnings(affected)}")
    cluster.voters[0].expect_events(acknowledged, "after the restart")
    return f"the cluster resumed; failed reads: {error_counts}"


run_case(check_cluster_resumes)
