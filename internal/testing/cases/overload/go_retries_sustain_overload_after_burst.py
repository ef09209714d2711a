#!/usr/bin/env -S python3 -B
"""Steps: four gateways, and any client of a voter, share a link of 20 Mbit/s to the voters. 100 Go clients list three gateways each, and offer
half of its capacity. Each call has a deadline of 2 s, and is repeated with the same request ID after 100 to 300 ms. They offer three times the capacity for 5 s.
Expected: 30 s later the backlog is gone, or the goodput of the last 15 s is at least 75% of the capacity.
Control: the deadline is 10 s."""
from harness import run_case
from lib_open_load import select_programs
from lib_retry_overload import check_recovery

run_case(lambda: check_recovery("go", 100, "burst"), go_programs=select_programs("open_load"))
