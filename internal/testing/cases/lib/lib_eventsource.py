"""A consumer of /v1/tail with the parser of Node's eventsource 2."""
import contextlib
import json
import os

from harness import IS_CONTROL, expect
from lib_kafka import create_cluster
from lib_reads import append_lines

EVENT_COUNT = 100


def check_stream(cut_line_prefix):
    """Cut the first connection inside the line that starts with cut_line_prefix."""
    cluster = create_cluster(0, 1).start_until_ready()
    append_lines(cluster.voters[0], [(f"scan-{index}", [{"data_text": os.urandom(2000).hex()}]) for index in range(EVENT_COUNT)])
    offsets, data, headers, is_cut_pending = [], b"", {}, not IS_CONTROL
    while EVENT_COUNT - 1 not in offsets:
        with contextlib.closing(cluster.followers[0].create_connection()) as connection:
            connection.request("GET", "/v1/tail?from=0&encoding=text", headers=headers)
            for line in connection.getresponse():
                name, _, value = line.partition(b": ")
                if is_cut_pending and line.startswith(cut_line_prefix):
                    is_cut_pending = False
                    break
                if name == b"id":
                    headers["Last-Event-ID"] = value.strip()
                elif name == b"data":
                    data += value
                elif line == b"\n" and data:
                    offset, data = json.loads(data).get("offset"), b""
                    offsets += [] if offset is None else [offset]
                    if offset == EVENT_COUNT - 1:
                        break
    expect(offsets == list(range(EVENT_COUNT)), f"the consumer got {len(offsets)} events, expected {EVENT_COUNT}, and lacks the offsets {sorted(set(range(EVENT_COUNT)) - set(offsets))}")
    return "the consumer got every event once"
