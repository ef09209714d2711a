#!/usr/bin/env -S python3 -B
"""Steps: the only follower has a complete key index on its own disk. The oldest events are only in the archive, which goes down.
A lookup of a key whose only event is the newest one succeeds. The follower is then restarted with SIGTERM, and the lookup is repeated.
With CONTROL=1 the follower is not restarted.
Expected: the lookup succeeds again. Only "a lookup that needs archived events" may get 503, and only ranges whose index
is only in the archive are scanned (docs/key-lookup.md, Failures)."""
import json
import os
import signal

from harness import IS_CONTROL, expect, poll_until, require, run_case, stop_members, wait_until
from lib_reads import append_lines, append_until_removed, create_archiving_cluster


def look_up_offsets(member):
    status_code, body = member.send_request("/v1/events?key=new-parcel")
    return [event["offset"] for event in json.loads(body)["events"]] if status_code == 200 else f"{status_code} {body[:200]}"


def check_lookup_survives_restart():
    cluster = create_archiving_cluster()
    follower = cluster.add_member("follower")
    follower.flags = ["--cache-size", "1MiB", "--tail-size", "1MiB"]
    cluster.start_until_ready()
    for index in range(27):  # One run of the index has 262,144 events.
        append_lines(cluster.voters[0], [(f"scans-{index}", [{"key_text": f"parcel-{number}", "data_text": "x"} for number in range(10_000)])])
    append_until_removed(cluster)
    for index in range(27):  # The newest range of the index then starts on the voters' disks.
        append_lines(cluster.voters[0], [(f"readings-{index}", [{"data_text": "x"}] * 10_000)])
    offset = append_lines(cluster.voters[0], [("newest", [{"key_text": "new-parcel", "data_text": "x"}])])[0]["offset"]
    wait_until(lambda: follower.get_status()["key_index"]["run_count"] == 2, "the follower to write two runs")
    os.rename("archive", "archive-unmounted")
    require(look_up_offsets(follower) == [offset], "the lookup failed before the restart")
    if not IS_CONTROL:
        stop_members([follower], signal.SIGTERM)
        follower.start_process()
        wait_until(follower.is_ready, "the restarted follower to be ready")
    expect(poll_until(lambda: look_up_offsets(follower) == [offset], 30),
           f"30 s after the restart, the lookup of a key at offset {offset} returns {look_up_offsets(follower)}; {follower.get_status()['key_index']}")
    return "the lookup returned its event during the outage"


run_case(check_lookup_survives_restart)
