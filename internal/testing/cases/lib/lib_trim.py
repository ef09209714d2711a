"""Steps that the cases of trims share."""
import json
import os

from harness import expect
from lib_kafka import run_cli


def append_large_events(server, prefix, event_count, event_bytes=100_000):
    """Return the request ID at each offset. Each event is a batch of its own."""
    acknowledged = {}
    for index in range(event_count):
        acknowledged |= server.append_events(f"{prefix}-{index}", 1, os.urandom(event_bytes))
    return acknowledged


def trim_log(cluster, offset):
    result = json.loads(run_cli(cluster, "trim", "--before", offset, "--json"))
    expect(result["start_offset"] == offset, f"the trim before offset {offset} returned {result}")


def expect_log(server, acknowledged, start_offset, context):
    """Expect server to have exactly the acknowledged events from start_offset on."""
    stored, cluster_id = {}, server.get_status()["cluster_id"]
    while events := server.read_events(f"cluster_id={cluster_id}" + (f"&from={max(stored) + 1}" if stored else "")):
        stored |= {event["offset"]: event["request_id"] for event in events}
    expected = {offset: request_id for offset, request_id in acknowledged.items() if offset >= start_offset}
    expect(stored == expected, f"{context}, the log has the offsets {sorted(stored)}, expected {sorted(expected)}")
