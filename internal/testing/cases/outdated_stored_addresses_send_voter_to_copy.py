#!/usr/bin/env -S python3 -B
"""Steps: as in slow_dns_sends_voter_to_copy, but DNS answers SERVFAIL when voter-1 starts. It was stopped for a minute, which the case simulates by backdating its file of addresses.
Expected: voter-1 waits for DNS and joins production. While it runs, it keeps that file's modification time current. CONTROL=1 has working DNS."""
import os
import signal
import time

from harness import IS_CONTROL, expect, poll_until, run_case, stop_members
from lib_moved_voters import MovingCluster


def check_start_after_long_stop():
    cluster, former_time = MovingCluster(), time.time() - 60
    voter = cluster.absent_voter
    path = voter.runtime_directory / f"{voter.name}.addresses"
    os.utime(path, (former_time, former_time))
    is_refreshed = poll_until(lambda: path.stat().st_mtime > former_time + 1, 10)
    stop_members([voter], signal.SIGTERM)
    os.utime(path, (former_time, former_time))
    cluster.move_and_copy_others()
    cluster.name_server.is_failing = not IS_CONTROL
    voter.start_process()
    summary = cluster.check_voter_joins_production()
    expect(is_refreshed, f"the running voter did not update the modification time of {path.name}")
    return summary


run_case(check_start_after_long_stop)
