#!/usr/bin/env -S python3 -B
"""Steps: all clocks are correct. Three of five voters are killed, and the other two are paused for 6 s.
Expected: they warn of no clock. The control has no pause."""
import signal
import time

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, run_case, signal_members, stop_members


def check_no_clock_is_blamed():
    cluster = Cluster().start_until_ready()
    survivors = cluster.voters[:2]
    for voter in cluster.voters:
        voter.append_events(voter.name, 1)
    time.sleep(2)  # Each voter sends its clock four times a second.
    stop_members(cluster.voters[2:])
    if not IS_CONTROL:
        signal_members(survivors, signal.SIGSTOP)
        time.sleep(6)
        signal_members(survivors, signal.SIGCONT)
    warnings = poll_until(lambda: [warning for warning in list_warnings(survivors) if "the clock of" in warning], 60)
    expect(not warnings, f"with correct clocks, the warnings are {warnings}")
    return "no voter warned of a clock within 60 s"


run_case(check_no_clock_is_blamed)
