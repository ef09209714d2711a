#!/usr/bin/env -S python3 -B
"""Steps: three voters are replaced one at a time at new addresses. A gateway starts with the five original addresses in --join,
joins production through the two that stayed, and acknowledges appends. A test copy of the cluster then gets the three free addresses.
Expected: the gateway acknowledges no append outside production. If it stops serving, it says so, and appends after a restart with the current addresses.
Control: the copy has other addresses."""
import time

from harness import IS_CONTROL, are_ready, expect, run_case, start_members, stop_members, wait_until
from lib_known import create_cold_copy
from lib_minority_seed import is_disputed
from lib_outdated_seeds import replace_three_voters, start_with_voters


def check_gateway_stays_in_production():
    cluster, originals = replace_three_voters()
    copy = create_cold_copy(cluster)
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "production to be ready")
    gateway = cluster.add_member("gateway")
    start_with_voters(gateway, originals)
    wait_until(gateway.is_ready, "the gateway to be ready")
    cluster.voters[4].expect_events(gateway.append_events("first", 10), "before the copy starts")
    for original, voter in zip([] if IS_CONTROL else originals[:3], copy.voters):
        voter.ip = original.ip
    start_members(copy.voters)
    time.sleep(15)
    acknowledged = gateway.try_append(10, "payment") or {}
    if not acknowledged:
        expect(gateway.process.poll() is None, "the gateway exited, so a supervisor would restart it into the copy")
        expect(is_disputed(gateway), "the gateway acknowledges no append, and logs no reason")
        stop_members([gateway])
        start_with_voters(gateway, cluster.voters)
    acknowledged |= gateway.append_events("payment", 10)
    cluster.voters[4].expect_events(acknowledged, "in production")
    return "all appends are in production"


run_case(check_gateway_stays_in_production)
