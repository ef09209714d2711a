#!/usr/bin/env -S python3 -B
"""Steps: a gateway's --join has the five production voters, and a sixth address that now belongs to a voter of a test copy of the cluster.
The gateway starts while its links to production are down for 8 s. Production keeps its quorum.
Expected: an append that the gateway acknowledges after the links have returned is in the production log. If it stops serving, it says so, and a restart suffices.
Control: the links stay up."""
import time

from harness import IS_CONTROL, expect, run_case, stop_dropping_packets
from lib_known import describe_warnings
from lib_minority_seed import restart_if_disputed, start_gateway_beside_copy


def check_gateway_joins_production():
    cluster, gateway = start_gateway_beside_copy()
    time.sleep(8)
    if not IS_CONTROL:
        stop_dropping_packets()
    time.sleep(15)
    if not (receipt := gateway.try_append(5, "payment-after-outage")):
        restart_if_disputed(gateway)
        receipt = gateway.try_append(15, "payment-after-outage")
    expect(receipt, "the gateway acknowledges no append after its links returned")
    cluster.voters[0].expect_events(receipt, f"in production, 15 s after the links returned (warnings: {describe_warnings([gateway])})")
    return "the gateway appends to production"


run_case(check_gateway_joins_production)
