#!/usr/bin/env -S python3 -B
"""Steps: a gateway is 400 ms (round trip) from the voters. One FailFast client appends 200 events a second with deadlines of 30 s, and another 50 a second
with deadlines of 1 s. The gateway is paused five times for 2 s.
Expected: the backlog of a pause is not refused, so no append of the first client fails. With CONTROL=1 the second client has deadlines of 30 s too."""
import signal
import time

from harness import IS_CONTROL, expect, run_case, signal_members
from lib_mixed_callers import start_callers, start_distant_gateway, wait_for_results


def check_backlog_is_stored():
    _, gateway = start_distant_gateway()
    callers = start_callers(gateway, [
        {"Name": "long", "Client": "a", "FailFast": True, "Rate": 200, "Seconds": 35, "TimeoutMs": 30000},
        {"Name": "short", "Client": "b", "Rate": 50, "Seconds": 35, "TimeoutMs": 30000 if IS_CONTROL else 1000}])
    for delay_seconds in (2, 5, 5, 5, 5):
        time.sleep(delay_seconds)
        signal_members([gateway], signal.SIGSTOP)
        time.sleep(2)
        signal_members([gateway], signal.SIGCONT)
    result = wait_for_results(callers)["long"]
    expect(not result["errors"], result)
    return result


run_case(check_backlog_is_stored, go_programs=["mixed_callers"])
