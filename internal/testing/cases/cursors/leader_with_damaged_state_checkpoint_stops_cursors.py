#!/usr/bin/env -S python3 -B
"""Steps: a cluster with an archive has a cursor, and has removed its oldest events from the voters' disks. One old archive object is lost.
All voters stop, one bit flips in voter-1's DATA/logstate, and they start again. voter-1 wins the election, which the case repeats
if necessary. No operator intervenes afterwards.
Expected: with one damaged disk and four healthy voters, cursors can be read and written within 30 s, and uploads continue.
Only the lost object's events and request IDs may fail.
ARCHIVE_FAULT=outage unmounts the archive instead. ARCHIVE_FAULT=none keeps an intact S3 archive with a read latency of 100 ms.
SECURE=1 uses credentials. Control: no bit flips."""
import contextlib
import os
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, Cluster, create_archive_flags, expect, list_warnings, poll_until, require, run_case, start_members, stop_members, wait_until
from lib_design import append_random_events, get_local_start_offset, list_objects
from lib_stress import ADMIN_DIRECTORY, secure_cluster, start_s3_server

ARCHIVE_FAULT = os.environ.get("ARCHIVE_FAULT", "lost_object")
HEADERS = {}


def send_cursor_request(member, method, body=None):
    with contextlib.closing(member.create_connection(10)) as connection:
        connection.request(method, "/v1/cursors/billing" + "?if_version=any" * (method != "GET"), body, HEADERS)
        response = connection.getresponse()
        return response.status, response.read()


def enable_credentials(cluster):
    secure_cluster(cluster)
    HEADERS["Authorization"] = "Bearer " + Path(ADMIN_DIRECTORY, "token").read_text().strip()
    send_request = harness.Server.send_request
    harness.Server.send_request = lambda server, path, body=None, headers=None: send_request(server, path, body, (headers or {}) | HEADERS)


def check_cursors_are_served():
    archive_flags = start_s3_server("100ms") if ARCHIVE_FAULT == "none" else create_archive_flags()
    cluster = Cluster(voter_flags=[*archive_flags, "--local-window", "8MiB" if ARCHIVE_FAULT == "none" else "1MiB"])
    gateway, damaged = cluster.add_member("gateway"), cluster.voters[0]
    if os.environ.get("SECURE"):
        enable_credentials(cluster)
    cluster.start_until_ready()
    gateway.append_events("small", 5000)  # Over 4,096 batches, from which a voter normally copies the leader's state.
    large_event_count = 1600 if ARCHIVE_FAULT == "none" else 12
    append_random_events(gateway, "large", large_event_count, 250 << 10)
    require(send_cursor_request(gateway, "PUT", '{"next_offset": 7}')[0] == 200, "the first cursor write failed")
    wait_until(lambda: all(get_local_start_offset(voter) > 5000 + 0.9 * large_event_count - 8 for voter in cluster.voters), "the voters to remove events", 180)
    if ARCHIVE_FAULT == "lost_object":
        list_objects()[1].unlink()
    for _ in range(40):
        stop_members(cluster.voters)
        if ARCHIVE_FAULT == "outage" and os.path.isdir("archive"):
            os.rename("archive", "archive-unmounted")
        path = damaged.data_directory / "logstate"
        if not IS_CONTROL:
            contents = bytearray(path.read_bytes())
            contents[len(contents) // 2] = (contents[len(contents) // 2] + 1) % 256
            path.write_bytes(contents)
        start_members(cluster.voters)
        if cluster.find_leader() is damaged:
            break
    else:
        require(False, "voter-1 won none of 40 elections")
    start_time = time.monotonic()
    poll_until(lambda: send_cursor_request(gateway, "GET")[0] == 200, 30)
    read, write = send_cursor_request(gateway, "GET"), send_cursor_request(gateway, "PUT", '{"next_offset": 8}')
    append = gateway.send_request("/v1/events", b"data", {"Idempotency-Key": "after-restart"})
    expect(read[0] == write[0] == 200, f"{time.monotonic() - start_time:.0f} s after the restart, the cursor read gets {read}, the write {write[0]} and an append "
           f"{append}; the leader is {cluster.find_leader().name}, ready voters: {[voter.is_ready() for voter in cluster.voters]}, "
           f"warnings: {list_warnings(cluster.voters)}")
    return "cursors are served after the restart"


run_case(check_cursors_are_served, go_programs=["slow_s3"] if ARCHIVE_FAULT == "none" else [])
