#!/usr/bin/env -S python3 -B
"""Steps: a cluster acknowledges 20 events and is killed. A copy of the leader's directory has zeros from the second half of its last segment's records on,
as a preallocating copy tool leaves if it is interrupted.
Expected (docs/cli.md: "a log that has lost its end" is damage): `verify` exits 1. CONTROL=1 stops the cluster with SIGTERM."""
import os
import shutil
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_command, stop_members


def check_verify_reports_zero_filled_tail():
    cluster = Cluster()
    # A voter that is idle for 0.5 s before the kill records its end, so one attempt can pass on busy CPUs.
    for attempt in range(4):
        leader, payloads = cluster.start_until_ready().find_leader(), [os.urandom(20 << 10) for _ in range(20)]
        for number, payload in enumerate(payloads):
            leader.append_events(f"event-{attempt}-{number}", 1, payload)
        stop_members(cluster.voters, signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        shutil.rmtree("source", ignore_errors=True)
        shutil.copytree(leader.data_directory, "source")
        with max(Path("source/log").glob("*.seg")).open("r+b") as segment:
            segment.seek(segment.read().index(payloads[10][:32]))
            segment.write(bytes(1 << 20))
        result = run_command(QUORLOG, "verify", "source")
        expect(result.returncode == 1, f"the copy lacks 10 acknowledged events; verify exited with {result.returncode}: {result.stdout}")
    return "verify reported each incomplete copy"


run_case(check_verify_reports_zero_filled_tail)
