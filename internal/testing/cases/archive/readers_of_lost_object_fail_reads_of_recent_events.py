#!/usr/bin/env -S python3 -B
"""Steps: one old object of the archive is lost. Twelve HTTP consumers of a gateway poll for events of that object with wait=30s,
and retry after each 503, as the error tells them to. Another reader of that gateway reads the newest events, which are on all
voters' disks. With CONTROL=1 no object is lost.
Expected: "if an old object is lost, only its own events and request IDs fail", so every read of the newest events succeeds."""
import os
import threading
import time

from harness import IS_CONTROL, expect, require, run_case
from lib_reads import append_until_removed, create_archiving_cluster, list_archive_objects, send_timed_request

OLD_READER_COUNT = int(os.environ.get("OLD_READER_COUNT", 12))


def repeat_read(gateway, path):
    while True:
        send_timed_request(gateway, path, timeout_seconds=40)
        time.sleep(0.1)


def check_recent_events_stay_readable():
    cluster = create_archiving_cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    end_offset = append_until_removed(cluster)
    recent_path = f"/v1/events?from={end_offset - 5}"
    if not IS_CONTROL:
        list_archive_objects()[0].unlink()
    require(gateway.send_request(recent_path)[0] == 200, "the newest events are not readable without other readers")
    for index in range(OLD_READER_COUNT):
        threading.Thread(target=repeat_read, args=(gateway, f"/v1/events?from={index}&wait=30s"), daemon=True).start()
        time.sleep(0.2)
    results, end_time = [], time.monotonic() + 20
    while time.monotonic() < end_time and len(results) < 50:
        results.append(send_timed_request(gateway, recent_path))
    failures = [body for status_code, body, _ in results if status_code != 200]
    expect(not failures, f"{len(failures)} of {len(results)} reads of the 5 newest events failed: {failures[:1]}")
    return f"0 of {len(results)} reads of the newest events failed; the slowest took {max(result[2] for result in results):.2f} s"


run_case(check_recent_events_stay_readable)
