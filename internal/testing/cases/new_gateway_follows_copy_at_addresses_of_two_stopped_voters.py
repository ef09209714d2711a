#!/usr/bin/env -S python3 -B
"""Steps: production is stopped for maintenance, and two voters of a test copy get their namesakes' IP addresses. Two production voters start, and name no leader.
A gateway starts with only production's other three addresses in --join, and selects production. The two voters are restarted, and the third starts.
Expected: an append that the gateway acknowledges is in the production log. Control: only one voter of the copy has its namesake's address."""
import os
import signal
import time

from harness import IS_CONTROL, Cluster, are_ready, drop_packets, expect, list_warnings, run_case, start_members, stop_members, wait_until
from lib_known import create_cold_copy
from lib_outdated_seeds import start_with_voters


def check_gateway_joins_production():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("common", 5)
    copy = create_cold_copy(cluster)
    cluster.start_until_ready().voters[1].append_events("payment", 5)
    time.sleep(1)
    stop_members(cluster.voters, signal.SIGTERM)
    for index in range(1 if IS_CONTROL else 2):
        copy.voters[index].ip = cluster.voters[index].ip
    remaining = cluster.voters[2:]
    copy.start_until_ready().voters[2].append_events("load-test", 20)
    drop_packets(f"ip saddr {{ {', '.join(voter.ip for voter in remaining)} }} ip daddr {{ {copy.voters[0].ip}, {copy.voters[1].ip} }}")
    start_members(remaining[1:])
    time.sleep(3)
    gateway = cluster.add_member("gateway")
    start_with_voters(gateway, remaining)
    time.sleep(8)
    if not os.environ.get("SKIP_RESTART"):
        stop_members(remaining[1:], signal.SIGTERM)
        time.sleep(3)
        start_members(remaining[1:])
    remaining[0].start_process()
    wait_until(lambda: are_ready(remaining), "the production voters to be ready again")
    time.sleep(10)
    receipt = gateway.try_append(15, "payment-after-outage")
    expect(receipt, "the gateway acknowledges no append after production resumed")
    remaining[2].expect_events(receipt, f"in production, 10 s after it resumed (the copy has the append: "
                                        f"{'payment-after-outage' in copy.voters[2].read_request_ids().values()}, warnings: {list_warnings([gateway])})")
    return "the gateway appends to production"


run_case(check_gateway_joins_production)
