#!/usr/bin/env -S python3 -B
"""Steps: a gateway and a follower are partitioned while the log grows by more than --local-window. The archive then goes down, and the
partition heals. With CONTROL=1, the archive stays up.
Expected: both members serve appends and reads of new events again within 30 s. While the archive is down, appends continue, and only
reads of removed events and repeats of their request IDs fail."""
import os
import time

from harness import (IS_CONTROL, Cluster, create_archive_flags, drop_packets, expect, list_warnings, poll_until, require, run_case,
                     stop_dropping_packets, wait_until)

TIMEOUT_SECONDS = 30


def check_members_rejoin():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"])
    gateway, follower = members = [cluster.add_member("gateway"), cluster.add_member("follower")]
    other_gateway = cluster.add_member("gateway", "other-gateway")
    cluster.start_until_ready()
    gateway.append_events("before", 5)
    drop_packets(*(f"ip {side} {member.ip}" for member in members for side in ("saddr", "daddr")))
    for index in range(120):
        require(other_gateway.try_append(10, f"large-{index}", os.urandom(200_000)), "an append failed")
    wait_until(lambda: all(voter.get_status().get("archive", {}).get("local_start_offset", 0) > 20 for voter in cluster.voters), "the removal of old segments")
    time.sleep(8)  # The members give up their connections.
    if not IS_CONTROL:
        os.rename("archive", "unmounted-archive")
    stop_dropping_packets()
    receipt = gateway.try_append(TIMEOUT_SECONDS)
    other_receipt = other_gateway.try_append(10)
    require(other_receipt, "the other gateway takes no append")
    events = poll_until(lambda: follower.read_events(f"from={min(other_receipt)}"), 5)
    expect(receipt and events, f"{TIMEOUT_SECONDS} s after the partition healed, an append gets {gateway.send_request('/v1/events', b'x', {'Idempotency-Key': 'last'})}, "
                               f"and the follower returns {events} for the newest event; their warnings: {list_warnings(members)}")
    return "the gateway and the follower serve again"


run_case(check_members_rejoin)
