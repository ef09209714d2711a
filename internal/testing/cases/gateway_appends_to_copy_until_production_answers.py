#!/usr/bin/env -S python3 -B
"""Steps: those of gateway_joins_copy_while_production_is_unreachable, but the append arrives while the links to production are still down.
Expected: the gateway acknowledges no append that is absent from the production log.
Control: the links stay up."""
from harness import IS_CONTROL, poll_until, run_case, stop_dropping_packets
from lib_minority_seed import start_gateway_beside_copy


def check_gateway_waits_for_production():
    cluster, gateway = start_gateway_beside_copy()
    poll_until(gateway.is_ready, 15)
    receipt = gateway.try_append(5, "payment-during-outage")
    if not IS_CONTROL:
        stop_dropping_packets()
    if receipt:
        cluster.voters[0].expect_events(receipt, "in production")
    return "the gateway acknowledges no append in the copy"


run_case(check_gateway_waits_for_production)
