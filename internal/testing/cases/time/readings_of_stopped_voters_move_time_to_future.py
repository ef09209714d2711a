#!/usr/bin/env -S python3 -B
"""Steps: the clock of voter D steps a year ahead, and the operator stops D. The same later happens to E. Then the clock of C steps ahead for one append, and is
corrected. At no moment does more than one running voter have a wrong clock, and the leader's is always correct.
Expected: new events have timestamps within a minute of the real time.
Control: D and E are stopped with correct clocks, so only C's is ever wrong."""
import time

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, run_case, stop_members
from lib_known import YEAR_SECONDS, measure_timestamp_error, set_clock_offset


def check_timestamps_stay_correct():
    cluster = Cluster().start_until_ready()
    leader = cluster.find_leader()
    _, c, d, e = [voter for voter in cluster.voters if voter is not leader]
    leader.append_events("before", 5)
    for voter in (d, e):
        set_clock_offset(voter, 0 if IS_CONTROL else YEAR_SECONDS)
        time.sleep(1)
        stop_members([voter])
        time.sleep(10)
    set_clock_offset(c, YEAR_SECONDS)
    time.sleep(1)
    leader.try_append(3)
    set_clock_offset(c, 0)
    poll_until(lambda: abs(measure_timestamp_error(leader)) < 60, 10)
    error_seconds = measure_timestamp_error(leader)
    expect(abs(error_seconds) < 60, f"10 s after the correction, a new timestamp is {error_seconds / 86400:.1f} days ahead; warnings: {list_warnings([leader])}")
    return "new timestamps are within 60 s of the real time"


run_case(check_timestamps_stay_correct)
