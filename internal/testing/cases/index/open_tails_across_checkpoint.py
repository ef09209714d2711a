#!/usr/bin/env -S python3 -B
"""Steps: SSE tails, with and without a key filter, are open on two voters and a follower. One voter and the follower are paused,
and the other voter is cut off, while 96 MB are appended and removed from the other voters' disks. Both voters then rejoin by a
checkpoint, because the archive is unmounted at that time.
Expected: each tail gets every matching event once and in order, and each of the two voters, as the
leader, knows the request IDs and the cursor that it missed."""
import os
import signal
import time

from harness import (NATIVE_PORT, Cluster, create_archive_flags, drop_packets, expect, poll_until, run_case, signal_members, stop_dropping_packets,
                     wait_until)
from lib_reports import EventSource, append_all, expect_duplicates, get_local_start_offset, run_cli, transfer_leadership

EVENT_BYTES = 12000


def get_fields(request_id):
    return {"key_text": f"k{int(request_id.split('-')[1]) % 5}"}


def check_tails_continue():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"])
    gateway, follower = cluster.add_member("gateway"), cluster.add_member("follower")
    follower.flags = ["--tail-size", "1MiB", "--cache-size", "2MiB"]
    cluster.start_until_ready()
    acknowledged, leader = append_all(gateway, 300, EVENT_BYTES, get_fields), cluster.find_leader()
    paused, partitioned = [voter for voter in cluster.voters if voter is not leader][:2]
    tails = {(member.name, key): EventSource([member], f"from=0&key={key}" if key else "from=0") for member in (paused, partitioned, follower) for key in ("", "k1")}
    time.sleep(1)
    signal_members([paused, follower], signal.SIGSTOP)
    drop_packets(*(f"ip {address} {partitioned.ip} th {port} {NATIVE_PORT}" for address in ("saddr", "daddr") for port in ("sport", "dport")))
    acknowledged |= append_all(gateway, 8000, EVENT_BYTES, get_fields, batch_size=40)
    run_cli(cluster, "cursors", "set", "billing", 77)
    wait_until(lambda: get_local_start_offset(leader) > 7800, "the leader to remove old events")
    time.sleep(2)
    os.rename("archive", "archive.unmounted")
    signal_members([paused, follower], signal.SIGCONT)
    stop_dropping_packets()
    wait_until(lambda: all("copying a checkpoint" in voter.log_path.read_text() for voter in (paused, partitioned)), "both checkpoints")
    time.sleep(2)
    os.rename("archive.unmounted", "archive")
    for (name, key), tail in tails.items():
        expected = [offset for offset in sorted(acknowledged) if key in ("", get_fields(acknowledged[offset])["key_text"])]
        expect(poll_until(lambda: tail.offsets == expected, 40), f"the tail on {name} with key={key!r} has {len(tail.offsets)} of {len(expected)} events")
    for voter in (paused, partitioned):
        expect(transfer_leadership(cluster, voter), f"{voter.name} cannot lead")
        expect(voter.get_json("/v1/cursors/billing").get("next_offset") == 77, f"{voter.name} lacks the cursor")
        expect_duplicates(voter, acknowledged, EVENT_BYTES, f"with {voter.name} as the leader", get_fields)
    return f"{len(tails)} tails are complete after {len(acknowledged)} events"


run_case(check_tails_continue)
