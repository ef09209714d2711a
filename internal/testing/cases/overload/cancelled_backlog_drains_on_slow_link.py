#!/usr/bin/env -S python3 -B
"""Steps: one default Go client appends 500 events a second for 12 s, over a link that carries about 650. Each call is cancelled (no deadline) after 750 ms, and is
retried under the same request ID with a backoff of up to 1 s. All voters are paused for 9 s, so the backlog's retries exceed the link's rate.
Expected: the backlog drains once the voters run again. With CONTROL=1 there is no pause."""
from harness import run_case
from lib_cancelled_backlog import check_backlog_drains

run_case(check_backlog_drains, go_programs=["retrying_backlog"])
