#!/usr/bin/env -S python3 -B
"""Steps: a gateway is partitioned while the log grows by more than --local-window. Meanwhile one voter moves to another address with its disk, and two others stop.
The archive goes down, the partition heals, and 10 s later the archive returns. The voters have replied that they cannot read the gateway's last batch, and it never asks again.
Only two voters run at the addresses that it knows, so its comparison with a majority does not finish either.
With BLOCKED_LINKS=1 no voter moves or stops, and the gateway reaches only the leader and one other voter.
Expected: everything that an outage of the archive causes "ends by itself when the archive returns", so the gateway serves appends within 20 s.
With CONTROL=1, the archive returns before the partition heals."""
import os
import signal
import time

from harness import (IS_CONTROL, Cluster, are_ready, create_archive_flags, drop_packets, expect, list_warnings, require, run_case, stop_dropping_packets,
                     stop_members, wait_until)

HAS_BLOCKED_LINKS = bool(os.environ.get("BLOCKED_LINKS"))


def check_gateway_rejoins():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"])
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("before", 5)
    drop_packets(f"ip saddr {gateway.ip}", f"ip daddr {gateway.ip}")
    for index in range(120):
        require(cluster.voters[0].try_append(10, f"large-{index}", os.urandom(200_000)), "an append failed")
    wait_until(lambda: all(voter.get_status().get("archive", {}).get("local_start_offset", 0) > 20 for voter in cluster.voters), "the removal of old segments")
    if not HAS_BLOCKED_LINKS:
        cluster.move_voter(cluster.voters[2])
        wait_until(lambda: are_ready(cluster.voters), "the moved voter to be ready")
        stop_members(cluster.voters[3:], signal.SIGTERM)
    time.sleep(8)  # The gateway gives up its connections.
    leader = cluster.find_leader()
    if not IS_CONTROL:
        os.rename("archive", "unmounted-archive")
    if HAS_BLOCKED_LINKS:
        blocked = [voter for voter in cluster.voters if voter is not leader][:3]
        rules = [f"ip saddr {gateway.ip} ip daddr {voter.ip}" for voter in blocked]
    stop_dropping_packets()
    if HAS_BLOCKED_LINKS:
        drop_packets(*rules)
    time.sleep(10)
    if not IS_CONTROL:
        os.rename("unmounted-archive", "archive")
    require(leader.try_append(10) and leader.read_events("from=0&limit=5"), "the leader takes no append, or cannot read the archive")
    expect(gateway.try_append(20), f"20 s after the archive returned, an append gets {gateway.send_request('/v1/events', b'x', {'Idempotency-Key': 'last'})}; "
                                   f"warnings: {list_warnings([gateway])}")
    return "the gateway serves again"


run_case(check_gateway_rejoins)
