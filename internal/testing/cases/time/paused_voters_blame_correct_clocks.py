#!/usr/bin/env -S python3 -B
"""Steps: all clocks are correct. All voters are paused for 6 s, and the leader resumes first and gets an append. Three voters are then killed, and the other two are paused for 6 s.
Expected: the event's timestamp is at most 2 s below the time of the append, and no voter warns of a clock. The control has no pause."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, run_case, signal_members, stop_members, wait_until


def pause_voters(voters):
    time.sleep(2)  # Each voter sends its clock four times a second.
    if not IS_CONTROL:
        signal_members(voters, signal.SIGSTOP)
        time.sleep(6)


def check_no_clock_is_blamed():
    cluster = Cluster().start_until_ready()
    leader = cluster.find_leader()
    pause_voters(cluster.voters)
    append_time = time.time()
    with ThreadPoolExecutor() as pool:
        appended = pool.submit(leader.append_events, "after-the-pause", 1)
        signal_members([leader], signal.SIGCONT)
        time.sleep(0.1)
        signal_members(cluster.voters, signal.SIGCONT)
        appended.result()
    error_seconds = append_time - datetime.fromisoformat(wait_until(leader.read_events, "the event")[0]["timestamp"]).timestamp()
    expect(error_seconds <= 2, f"with correct clocks, the timestamp is {error_seconds:.1f} s below the time of the append")

    survivors = cluster.voters[:2]
    stop_members(cluster.voters[2:])
    pause_voters(survivors)
    signal_members(survivors, signal.SIGCONT)
    warnings = poll_until(lambda: [warning for warning in list_warnings(survivors) if "the clock of" in warning], 10)
    expect(not warnings, f"with correct clocks, the warnings are {warnings}")
    return "the timestamp is correct, and no voter warned of a clock"


run_case(check_no_clock_is_blamed)
