#!/usr/bin/env -S python3 -B
"""Steps: the key `parcel` has three events in intact objects of the archive, and a later one in an object that is lost. A reader requests that key with
an `until` in an intact object before the lost one, and with an `until` after the lost one. It also requests the key `other`, whose only event is in an
intact object, with an `until` inside the lost object.
Expected: "Only its events and request IDs fail" (docs/archive.md), so each read returns the events of the intact objects, as it does without `until`.
With CONTROL=1 no object is lost."""
import base64
import json
import os
import time

from harness import IS_CONTROL, QUORLOG, expect, require, run_case, run_command, wait_until
from lib_known import set_voter_count
from lib_reads import append_lines, append_until_removed, create_archiving_cluster, list_archive_objects


def append_object(cluster, name, keys):
    """Append 200 events, the events with keys, and 200 more. Return the archive's new objects and the timestamp of the last event."""
    voter, previous_objects = cluster.voters[0], set(list_archive_objects())
    padding = [{"key_text": "padding", "data_base64": base64.b64encode(os.urandom(100)).decode()} for _ in range(200)]
    append_lines(voter, [(f"{name}-0", padding)])
    append_lines(voter, [(f"{name}-1", [{"key_text": key, "data_text": name} for key in keys])])
    offset = append_lines(voter, [(f"{name}-2", padding)])[0]["offset"]
    cluster.wait_until_archived(offset + len(padding))
    return set(list_archive_objects()) - previous_objects, voter.read_events(f"from={offset}&limit=1")[0]["timestamp"]


def check_intact_events_stay_readable():
    cluster = set_voter_count(create_archiving_cluster(), 1)
    follower, gateway, voter = cluster.add_member("follower"), cluster.add_member("gateway"), cluster.voters[0]
    follower.flags += ["--cache-size", "1MiB", "--tail-size", "1MiB"]  # The log exceeds the cache.
    gateway.flags += ["--tail-size", "1MiB"]
    cluster.start_until_ready()
    append_object(cluster, "first", ["parcel", "parcel", "parcel", "other"])
    _, before_time = append_object(cluster, "second", ["padding"])
    append_object(cluster, "third", ["padding"])
    lost_objects, inside_time = append_object(cluster, "lost", ["parcel"])
    _, after_time = append_object(cluster, "fifth", ["padding"])
    end_offset = append_until_removed(cluster)
    wait_until(lambda: follower.get_status()["key_index"]["end_offset"] >= end_offset, "the key index")
    for path in [] if IS_CONTROL else lost_objects:
        path.unlink()

    def read_page(query):
        status_code, body = gateway.send_request(f"/v1/events?from=0&{query}")
        return len(json.loads(body)["events"]) if status_code == 200 else f"{status_code} {body[:110]}"

    require(read_page("key=parcel") == (4 if IS_CONTROL else 3), f"the read without until returned {read_page('key=parcel')}")
    results = {"until before": read_page(f"key=parcel&until={before_time}"), "until after": read_page(f"key=parcel&until={after_time}"),
               "until before, limit=1": read_page(f"key=parcel&limit=1&until={before_time}"), "other key, until inside": read_page(f"key=other&until={inside_time}")}
    command = run_command(QUORLOG, "read", "--servers", cluster.servers, "--timeout", "2s", "--key", "parcel", "--until", before_time)
    summary = f"event counts: {results}; `read --key --until` printed {len(command.stdout.split())} of 3 events and exited with {command.returncode}"
    expect(all(isinstance(count, int) and count > 0 for count in results.values()) and len(command.stdout.split()) == 3, summary)
    return summary


run_case(check_intact_events_stay_readable)
