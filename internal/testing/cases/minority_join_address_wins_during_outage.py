#!/usr/bin/env -S python3 -B
"""Steps: a gateway's --join has the five production voters, and a sixth address that now belongs to a voter of a test copy of the cluster.
The gateway starts while three production voters are down, so that the other two answer and name no leader. The voters return.
Expected: the gateway joins the cluster that most of its --join addresses are in. An append that it acknowledges is in the production log.
Control: the gateway starts after the voters have returned."""
import time

from harness import IS_CONTROL, Cluster, are_ready, expect, run_case, start_members, stop_members, wait_until
from lib_known import create_cold_copy, describe_warnings


def check_gateway_joins_production():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("common", 5)
    copy = create_cold_copy(cluster).start_until_ready()
    cluster.start_until_ready().voters[0].append_events("payment", 5)
    copy.voters[0].append_events("load-test", 20)
    stop_members(cluster.voters[:3])
    time.sleep(3)
    gateway = cluster.add_member("gateway")
    gateway.flags = ["--join", copy.voters[0].address]
    if not IS_CONTROL:
        gateway.start_process()
    time.sleep(10)
    start_members(cluster.voters[:3])
    wait_until(lambda: are_ready(cluster.voters), "the production voters to be ready again")
    if IS_CONTROL:
        gateway.start_process()
    time.sleep(10)
    receipt = gateway.try_append(15, "payment-after-outage")
    expect(receipt, "the gateway acknowledges no append after production resumed")
    cluster.voters[0].expect_events(receipt, f"in production, 10 s after it resumed (gateway ready: {gateway.is_ready()}, "
                                             f"warnings: {describe_warnings([gateway])})")
    return "the gateway appends to production"


run_case(check_gateway_joins_production)
