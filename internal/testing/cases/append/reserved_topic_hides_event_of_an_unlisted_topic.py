#!/usr/bin/env -S python3 -B
"""Steps: one append has events of __consumer_offsets, which is never registered, and of 1,000 new topics. The last of those then gets a second event.
Expected: a read of that topic returns both events.
With CONTROL=1, the first topic has an ordinary name."""
import json

from harness import IS_CONTROL, expect, run_case, wait_until
from lib_kafka import append_lines, create_cluster, read_topic


def check_read():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 4 for member in cluster.members), "feature level 4")
    topics = ["offsets" if IS_CONTROL else "__consumer_offsets", *(f"depot-{index}" for index in range(1000))]
    body = json.dumps({"request_id": "import", "events": [{"topic": topic, "data_text": "first"} for topic in topics]})
    wait_until(lambda: b'"offset"' in cluster.gateways[0].send_request("/v1/appends", body)[1], "the append")
    append_lines(cluster, topics[-1], ["second"])
    expect((stored := read_topic(cluster, topics[-1])) == ["first", "second"], f"{topics[-1]} has {stored}, expected both events")
    return "the read has both events"


run_case(check_read)
