#!/usr/bin/env -S python3 -B
"""Steps: one line of /v1/appends has 10,000 events of 400 bytes (3.8 MiB), which alternate between two topics with names of 30 characters.
Expected: an append of up to 4 MiB and 10,000 events is stored. The documented size of an event does not count its topic.
With CONTROL=1 the same events are sorted by topic."""
from harness import IS_CONTROL, Cluster, expect, run_case
from lib_appends import upload_lines

TOPICS = ["mirova.freight.parcel-scans.v1", "mirova.freight.route-change.v1"]


def check_append_is_stored():
    cluster = Cluster().start_until_ready()
    topics = TOPICS * 5000
    events = [{"topic": topic, "data_text": "x" * 400} for topic in (sorted(topics) if IS_CONTROL else topics)]
    result, = upload_lines(cluster.voters[0], [{"request_id": "manifest-1", "events": events}])
    expect("offset" in result, f"an append of 4,000,000 bytes in 10,000 events got {result}")
    return "the append was stored"


run_case(check_append_is_stored)
