#!/usr/bin/env -S python3 -B
"""Steps: a cold copy of the voters runs at other addresses as a test cluster. Every --join and --voters has only addresses of its own cluster. A production
gateway is killed, and a test gateway gets its IP address. Later three production voters are down for 15 s. A production gateway and a production follower
start meanwhile. The voters return.
Expected: an append that the production gateway acknowledges is in the production log, and the follower shows no event of the copy.
Control: the two members start after the voters have returned."""
import time

from harness import IS_CONTROL, Cluster, are_ready, expect, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import create_cold_copy, describe_warnings, read_page, reuse_gateway_address


def check_members_follow_production():
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("common", 5)
    copy = create_cold_copy(cluster).start_until_ready()
    copy.voters[0].append_events("load-test", 20)
    old_gateway = cluster.add_member("gateway", "old-gateway")
    acknowledged |= cluster.start_until_ready().voters[0].append_events("payment", 5)
    time.sleep(2)
    reuse_gateway_address(old_gateway, copy)

    stop_members(cluster.voters[:3])
    time.sleep(8)
    gateway, follower = cluster.add_member("gateway"), cluster.add_member("follower")
    if not IS_CONTROL:
        start_members([gateway, follower])
    time.sleep(7)
    start_members(cluster.voters[:3])
    wait_until(lambda: are_ready(cluster.voters), "the production voters to be ready again")
    if IS_CONTROL:
        start_members([gateway, follower])
    time.sleep(10)
    receipt = gateway.try_append(15, "payment-after-outage")
    stored, shown = cluster.voters[0].read_request_ids(), poll_until(lambda: read_page(follower, "limit=1000"), 10) or {}
    faults = [f"the gateway acknowledged {request_id} at offset {offset}, where production has {stored.get(offset)}"
              for offset, request_id in receipt.items() if stored.get(offset) != request_id]
    faults += [f"the follower shows {shown[offset]} at offset {offset}, expected {acknowledged[offset]}"
               for offset in acknowledged if shown.get(offset, acknowledged[offset]) != acknowledged[offset]][:1]
    expect(not faults, f"10 s after production resumed, {'; '.join(faults)}; ready: {are_ready([gateway, follower])}; "
                       f"warnings: {describe_warnings([gateway, follower])}")
    return f"both members follow production; receipt: {receipt}"


run_case(check_members_follow_production)
