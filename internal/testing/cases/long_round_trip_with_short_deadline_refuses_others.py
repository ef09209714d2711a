#!/usr/bin/env -S python3 -B
"""Steps: a gateway is 1.6 s (round trip) from the voters.
One FailFast client appends 200 events a second with deadlines of 30 s. Another appends 40 a second with deadlines of 0.5 to 2 s.
Expected: the cluster is not overloaded, so at most 1% of the first client's appends fail. With CONTROL=1 the second client has deadlines of 30 s too."""
from harness import IS_CONTROL, Cluster, are_ready, expect, run_case, start_members, wait_until
from lib_delay import delay_connections
from lib_mixed_callers import start_callers, wait_for_results
from lib_stress import mount_memory_disk

RATE, LOAD_SECONDS = 200, 24


def check_appends_are_stored():
    mount_memory_disk("production", "2g")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")
    delay_connections(gateway, cluster.voters, 0.8)
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    groups = [{"Name": "long", "Client": "a", "FailFast": True, "Rate": RATE, "Seconds": LOAD_SECONDS, "TimeoutMs": 30000}]
    groups += [{"Name": f"short-{timeout}", "Client": "b", "Rate": 10, "Seconds": LOAD_SECONDS, "TimeoutMs": 30000 if IS_CONTROL else timeout}
               for timeout in (500, 1000, 1500, 2000)]
    result = wait_for_results(start_callers(gateway, groups))["long"]
    expect(result["acknowledged"] >= 0.99 * RATE * LOAD_SECONDS, result)
    return result


run_case(check_appends_are_stored, go_programs=["mixed_callers"])
