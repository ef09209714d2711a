#!/usr/bin/env -S python3 -B
"""Steps: a gateway's --join has the five production voters and one outdated address, which an unrelated cluster with another cluster ID now uses.
The gateway starts while its links to production are down. The links return after 8 s.
Expected: most addresses overrule its selection, so an append 20 s later is in production. If it stops serving, it says so, and a restart suffices.
Control: the other cluster is a copy of production, with the same cluster ID."""
import time

from harness import IS_CONTROL, Cluster, drop_packets, expect, list_warnings, require, run_case, stop_dropping_packets, wait_until
from lib_known import create_cold_copy
from lib_minority_seed import restart_if_disputed


def check_gateway_joins_production():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("common", 5)
    if IS_CONTROL:
        other = create_cold_copy(cluster).start_until_ready()
        cluster.start_until_ready()
    else:
        other = Cluster("staging").start_until_ready()
    other.voters[0].append_events("load-test", 20)
    gateway = cluster.add_member("gateway")
    gateway.flags = ["--join", other.voters[0].address]
    drop_packets(f"ip daddr {{ {', '.join(voter.ip for voter in cluster.voters)} }} tcp dport 7400 tcp flags == syn")
    gateway.start_process()
    time.sleep(8)
    stop_dropping_packets()
    time.sleep(20)
    if not (receipt := gateway.try_append(5, "payment")):
        restart_if_disputed(gateway)
        receipt = gateway.try_append(15, "payment")
    require(receipt, "the gateway acknowledges no append")
    expect(receipt.items() <= cluster.voters[0].read_request_ids().items(), f"20 s after the links returned, the gateway acknowledged {receipt}, "
           f"which production lacks; ready: {gateway.is_ready()}; warnings: {list_warnings([gateway])}")
    return "the append is in production"


run_case(check_gateway_joins_production)
