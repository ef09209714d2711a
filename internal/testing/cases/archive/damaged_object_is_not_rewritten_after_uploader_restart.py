#!/usr/bin/env -S python3 -B
"""Steps: one byte in the middle of the first archive object changes while all five voters still have its events. The voter that
uploads is then stopped for a moment, as for a reboot, while appends move the object's events out of the local window. It returns with its disk.
Expected: "An object is damaged or missing, and a voter still has its events: the voter writes it again before it removes
them", so every acknowledged event stays readable. CONTROL=1 stops another voter instead of the uploader."""
import os
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, are_ready, create_archive_flags, expect, list_warnings, poll_until, require, run_case, stop_members, wait_until


def get_local_start_offset(voter):
    return voter.get_status().get("archive", {}).get("local_start_offset", 0)


def append_random_events(server, prefix, event_count, event_bytes=16 << 10):
    acknowledged = {}
    for index in range(event_count):
        acknowledged |= server.append_events(f"{prefix}-{index}", 1, os.urandom(event_bytes))
    return acknowledged


def check_damaged_object_is_rewritten():
    cluster = Cluster(voter_flags=[*create_archive_flags("1s"), "--local-window", "1MiB"])
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    acknowledged = append_random_events(gateway, "first", 12)
    cluster.wait_until_archived(12)
    acknowledged |= append_random_events(gateway, "second", 12)
    cluster.wait_until_archived(24)
    leader = cluster.find_leader()
    uploader = next(voter for voter in cluster.voters if voter.name == leader.get_status()["archive"]["uploader"])
    stopped = next(voter for voter in cluster.voters if voter not in (leader, uploader)) if IS_CONTROL else uploader
    require(not any(map(get_local_start_offset, cluster.voters)), "a voter has already removed events")
    time.sleep(2)  # The scrubber's first check is over, and its next one is minutes away.
    object_path = min(Path("archive").glob("*/objects/*/*"))
    contents = bytearray(object_path.read_bytes())
    contents[len(contents) // 2] ^= 1
    object_path.write_bytes(contents)

    stop_members([stopped], signal.SIGTERM)
    running = [voter for voter in cluster.voters if voter is not stopped]
    acknowledged |= append_random_events(gateway, "third", 8, 250 << 10)
    cluster.wait_until_archived(len(acknowledged))
    poll_until(lambda: all(get_local_start_offset(voter) >= 24 for voter in running), 20)
    stopped.start_process()
    wait_until(lambda: are_ready(cluster.voters), "all voters to be ready")
    poll_until(lambda: all(get_local_start_offset(voter) >= 24 for voter in cluster.voters), 20)

    stop_members(cluster.members, signal.SIGTERM)  # Empties the caches in memory.
    cluster.start_until_ready()
    for offset in acknowledged:
        is_readable = poll_until(lambda: gateway.send_request(f"/v1/events/{offset}")[0] == 200, 10)
        expect(is_readable, f"acknowledged offset {offset} is unreadable; the voters' local_start_offset values are "
                            f"{list(map(get_local_start_offset, cluster.voters))}, and they warn: {list_warnings(cluster.voters)[:1]}")
    return "the damaged object was written again, and all events are readable"


run_case(check_damaged_object_is_rewritten)
