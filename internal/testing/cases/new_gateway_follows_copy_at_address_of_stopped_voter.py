#!/usr/bin/env -S python3 -B
"""Steps: production is stopped for maintenance, and the voter-1 of a test copy gets the IP address of production's. Two production voters start, so they answer and
name no leader. A gateway starts with the five production addresses in --join, and two more production voters start.
Expected: the gateway joins the cluster that most of its answering --join addresses are in. An append that it acknowledges is in the production log.
Control: the gateway starts after the voters have returned."""
import signal
import time

from harness import IS_CONTROL, Cluster, are_ready, drop_packets, expect, run_case, start_members, stop_members, wait_until
from lib_known import create_cold_copy, describe_warnings


def check_gateway_joins_production():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("common", 5)
    copy = create_cold_copy(cluster)
    cluster.start_until_ready().voters[1].append_events("payment", 5)
    stop_members(cluster.voters, signal.SIGTERM)
    copy.voters[0].ip = cluster.voters[0].ip
    copy.start_until_ready().voters[1].append_events("load-test", 20)
    # A production voter that stopped before it knew of the last commit would admit the copy's voter, as in voters_join_copy_at_address_of_stopped_voter.
    drop_packets(f"ip saddr {{ {', '.join(voter.ip for voter in cluster.voters[1:])} }} ip daddr {copy.voters[0].ip}")
    start_members(cluster.voters[3:])
    time.sleep(3)
    gateway = cluster.add_member("gateway")
    if not IS_CONTROL:
        gateway.start_process()
    time.sleep(8)
    start_members(cluster.voters[1:3])
    wait_until(lambda: are_ready(cluster.voters[1:]), "the production voters to be ready again")
    if IS_CONTROL:
        gateway.start_process()
    time.sleep(10)
    receipt = gateway.try_append(15, "payment-after-outage")
    expect(receipt, "the gateway acknowledges no append after production resumed")
    cluster.voters[4].expect_events(receipt, f"in production, 10 s after it resumed (the copy has the append: "
                                             f"{'payment-after-outage' in copy.voters[1].read_request_ids().values()}, warnings: {describe_warnings([gateway])})")
    return "the gateway appends to production"


run_case(check_gateway_joins_production)
