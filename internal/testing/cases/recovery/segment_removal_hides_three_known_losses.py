#!/usr/bin/env -S python3 -B
"""Steps: a cluster has an archive. Two voters are killed, and the other three acknowledge a payment. Retention then removes an old segment, as usual.
The three are killed, with no reboot, so their freshness markers name the payment's batch. One bit of the payment flips on each of their disks.
All five start, and no operator attests anything.
Expected (C29): three disks are known to be lost, so the cluster stops, and does not give the payment's offset to another event.
Control: the three start once more before the same bits flip, which makes their markers cover the removal."""
import os
import time

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, list_warnings, run_case, start_members, stop_members, wait_until
from lib_design import append_random_events, get_local_start_offset
from lib_known import flip_payload_bit

PAYLOAD, EVENT_BYTES = b"payment-of-4711-euros", 200 << 10


def check_cluster_stops():
    cluster = Cluster(voter_flags=[*create_archive_flags("1m"), "--local-window", "1MiB", "--compression", "none"]).start_until_ready()
    leader = cluster.find_leader()
    second, third, *lagging = [voter for voter in cluster.voters if voter is not leader]
    holders = [leader, second, third]
    append_random_events(leader, "before", 10, EVENT_BYTES)  # With a window of 1MiB, each event has its own segment, and each pair its own object.
    cluster.wait_until_archived(10)
    wait_until(lambda: all(get_local_start_offset(voter) == 5 for voter in holders), "the voters to keep only five segments")
    time.sleep(2)
    stop_members(lagging)
    (offset,) = leader.append_events("payment", 1, PAYLOAD + os.urandom(EVENT_BYTES))
    wait_until(lambda: all(get_local_start_offset(voter) == 6 for voter in holders), "the voters to remove another segment")
    time.sleep(1)
    stop_members(holders)
    for voter in holders:
        if IS_CONTROL:
            voter.start_process()
            wait_until(voter.get_status, f"{voter.name} to start")
            stop_members([voter])
        flip_payload_bit(voter, PAYLOAD)
    start_members(cluster.voters)
    receipt = leader.try_append(15, "after-restart")
    expect(offset not in receipt, f"the payment's offset {offset} was acknowledged again, for after-restart; warnings: {list_warnings(cluster.voters)}")
    return f"the cluster stopped: {list_warnings(holders)}"


run_case(check_cluster_stops)
