#!/usr/bin/env -S python3 -B
"""Steps: a gateway is 1.6 s (round trip) from the voters.
One FailFast client appends 200 events a second with deadlines of 30 s. Another appends 40 a second with deadlines of 0.5 to 2 s.
Expected: the cluster is not overloaded, so at most 1% of the first client's appends fail. With CONTROL=1 the second client has deadlines of 30 s too."""
from harness import run_case
from lib_mixed_callers import check_appends_on_long_path

run_case(lambda: check_appends_on_long_path(is_fast_at_first=False), go_programs=["mixed_callers"])
