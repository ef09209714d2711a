#!/usr/bin/env -S python3 -B
"""Steps: as in cancelled_backlog_drains_on_slow_link, but each call is an AppendAfterAny whose predecessor is stored.
Expected: the backlog drains once the voters run again. With CONTROL=1 there is no pause."""
from harness import run_case
from lib_cancelled_backlog import check_backlog_drains

run_case(lambda: check_backlog_drains("-after", "a"), go_programs=["retrying_backlog"])
