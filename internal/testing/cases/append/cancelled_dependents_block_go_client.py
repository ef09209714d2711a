#!/usr/bin/env -S python3 -B
"""Steps: one default Go client appends 50 events a second to a healthy cluster, each with a deadline of 2 s. At 1 s, another caller of that client
starts 200 AppendAfterAny calls whose predecessor was never sent, and cancels each after 200 ms.
Expected: no independent append fails. With CONTROL=1 the dependent calls have a deadline of 200 ms instead."""
from harness import IS_CONTROL, Cluster, expect, run_case
from lib_mixed_callers import start_callers, wait_for_results
from lib_stress import mount_memory_disk


def check_independent_appends():
    mount_memory_disk("production", "2g")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    result = wait_for_results(start_callers(gateway, [
        {"Name": "independent", "Rate": 50, "Seconds": 8, "TimeoutMs": 2000},
        {"Name": "dependent", "Rate": 2000, "StartSeconds": 1, "Seconds": 0.1, "MissingPredecessor": True, "TimeoutMs" if IS_CONTROL else "CancelMs": 200},
    ]))["independent"]
    expect(not result["errors"], result)
    return result


run_case(check_independent_appends, go_programs=["mixed_callers"])
