#!/usr/bin/env -S python3 -B
"""Steps: the wall clock of a running single voter is a year ahead for one append, and is then corrected.
Expected: once the clock is correct, new events have timestamps within a minute of the real time. The append during the step may be refused.
Control: the clock is shifted by 0 s."""
from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, run_case
from lib_known import YEAR_SECONDS, measure_timestamp_error, set_clock_offset, set_voter_count


def check_timestamps_recover():
    voter = set_voter_count(Cluster(), 1).start_until_ready().voters[0]
    voter.append_events("before", 5)
    set_clock_offset(voter, 0 if IS_CONTROL else YEAR_SECONDS)
    voter.try_append(3)
    set_clock_offset(voter, 0)
    poll_until(lambda: abs(measure_timestamp_error(voter)) < 60, 10)
    error_seconds = measure_timestamp_error(voter)
    expect(abs(error_seconds) < 60, f"10 s after the correction, a new timestamp is {error_seconds / 86400:.1f} days ahead; warnings: {list_warnings([voter])}")
    return "new timestamps are within 60 s of the real time"


run_case(check_timestamps_recover)
