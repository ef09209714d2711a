#!/usr/bin/env -S python3 -B
"""Steps: the key `parcel` has three events in intact objects of the archive, and a later one in an object that is lost. A reader requests that key with
an `until` in an intact object before the lost one, and with an `until` after the lost one. It also requests the key `other`, whose only event is in an
intact object, with an `until` inside the lost object.
Expected: "Only its events and request IDs fail" (docs/archive.md), so each read returns the events of the intact objects, as it does without `until`.
With CONTROL=1 no object is lost."""
import json

from harness import IS_CONTROL, QUORLOG, expect, require, run_case, run_command
from lib_lost_key_object import start_cluster_with_lost_object


def check_intact_events_stay_readable():
    cluster, gateway, before_time, inside_time, after_time = start_cluster_with_lost_object()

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
