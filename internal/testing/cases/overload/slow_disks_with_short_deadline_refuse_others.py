#!/usr/bin/env -S python3 -B
"""Steps: each fdatasync of the voters takes 700 ms, and a gateway is 400 ms (round trip) from them. One FailFast client appends 200 events a second with deadlines
of 30 s. Another appends 40 a second with deadlines of 1.7 to 2.6 s, which is about the latency of an append.
Expected: slow disks cause no marks, so at most 1% of the first client's appends fail. With CONTROL=1 the second client has deadlines of 30 s too."""
from harness import IS_CONTROL, expect, run_case, start_process
from lib_mixed_callers import start_callers, start_distant_gateway, wait_for_results

RATE, LOAD_SECONDS = 200, 28


def check_appends_are_stored():
    cluster, gateway = start_distant_gateway()
    for voter in cluster.voters:
        start_process("strace.log", "strace", "-f", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=700ms", "-p", voter.process.pid)
    groups = [{"Name": "long", "Client": "a", "FailFast": True, "Rate": RATE, "Seconds": LOAD_SECONDS, "TimeoutMs": 30000}]
    groups += [{"Name": f"short-{timeout}", "Client": "b", "Rate": 10, "Seconds": LOAD_SECONDS, "TimeoutMs": 30000 if IS_CONTROL else timeout}
               for timeout in (1700, 2000, 2300, 2600)]
    result = wait_for_results(start_callers(gateway, groups))["long"]
    expect(result["acknowledged"] >= 0.99 * RATE * LOAD_SECONDS, result)
    return result


run_case(check_appends_are_stored, go_programs=["mixed_callers"])
