#!/usr/bin/env -S python3 -B
"""Steps: the link of the leader's host starts to drop packets above 1,450 bytes in both directions, without ICMP (a path MTU black hole).
Gossip's datagrams and the heartbeats still pass. The other four voters are healthy. A producer appends events of 3,000 bytes at a gateway.
Expected: one faulty host does not stall every producer. The leader is replaced, so an append is acknowledged within 60 s.
With CONTROL=1 the fault is on a voter that does not lead."""
import os
import time

from harness import HTTP_PORT, IS_CONTROL, Cluster, drop_packets, expect, run_case, run_required
from lib_voters import describe_voters, measure_seconds


def check_appends_resume():
    run_required("ip", "link", "set", "lo", "mtu", "1500")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("scan", 5, os.urandom(3000))
    leader = cluster.find_leader()
    faulty = next(voter for voter in cluster.voters if voter is not leader) if IS_CONTROL else leader
    drop_packets(f"ip daddr {faulty.ip} meta length > 1450", f"ip saddr {faulty.ip} th sport != {HTTP_PORT} meta length > 1450")
    start_time = time.monotonic()
    receipt = gateway.try_append(60, data=os.urandom(3000))
    expect(receipt, f"no append for {measure_seconds(start_time)} s; the voters report {describe_voters(cluster.voters)}")
    return f"an append was acknowledged after {measure_seconds(start_time)} s"


run_case(check_appends_resume)
