#!/usr/bin/env -S python3 -B
"""Steps: one line of /v1/appends has 10,000 events of 400 bytes (3.8 MiB), which alternate between two topics with names of 30 characters.
Expected: its topics' names take it over the limit, so it is refused with that cause and the remedy. Sorted by topic, the same events are then stored at offset 0."""
from harness import Cluster, expect, run_case
from lib_appends import upload_lines

TOPICS = ["mirova.freight.parcel-scans.v1", "mirova.freight.route-change.v1"]


def check_append_is_stored():
    cluster = Cluster().start_until_ready()
    topics = TOPICS * 5000
    refusal, receipt = (upload_lines(cluster.voters[0], [{"request_id": "manifest-1", "events": [{"topic": topic, "data_text": "x" * 400} for topic in order]}])[0]
                        for order in (topics, sorted(topics)))
    expect(refusal.get("code") == "too_large" and refusal["outcome"] == "refused" and "sort its events by topic" in refusal["detail"], f"alternating topics got {refusal}")
    expect(receipt == {"offset": 0, "count": 10_000, "duplicate": False}, f"sorted topics got {receipt}")
    return refusal["detail"]


run_case(check_append_is_stored)
