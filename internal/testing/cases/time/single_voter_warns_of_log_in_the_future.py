#!/usr/bin/env -S python3 -B
"""Steps: a single voter stores an event, and its clock is then set back by a week. It sees the same after a start with a clock that was a week ahead,
which it cannot tell from a long stop.
Expected: timestamps stand still, so `status` warns that the log's time is ahead. A read with since by the corrected clock finds the next event.
Control: the clock is shifted by 0 s, and nothing warns."""
import datetime

from harness import IS_CONTROL, QUORLOG, Cluster, expect, poll_until, run_case, run_required
from lib_known import read_page, set_clock_offset, set_voter_count


def check_future_log_is_reported():
    voter = set_voter_count(Cluster(), 1).start_until_ready().voters[0]
    voter.append_events("before", 1)
    offset = datetime.timedelta(days=0 if IS_CONTROL else -7)
    set_clock_offset(voter, int(offset.total_seconds()))
    since = f"{datetime.datetime.now(datetime.UTC) + offset:%Y-%m-%dT%H:%M:%SZ}"
    acknowledged = voter.append_events("after", 1)
    has_warning = poll_until(lambda: "is ahead of the voters' clocks" in run_required(QUORLOG, "status", "--servers", voter.address), 3)
    expect(bool(has_warning) != IS_CONTROL, f"the warnings are {voter.get_status().get('warnings')}")
    page = read_page(voter, f"since={since}")
    expect(acknowledged.items() <= page.items(), f"since={since} returns {page}")
    return "status warns only of a log in the future, and since finds the new event"


run_case(check_future_log_is_reported)
