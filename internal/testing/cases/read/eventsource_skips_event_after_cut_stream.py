#!/usr/bin/env -S python3 -B
"""Steps: a consumer replays 100 events of 4 KB from /v1/tail, and its connection is cut in the middle of an event's data. It reconnects with the last `id` that it received.
Its parser is like that of Node's eventsource 2: an `id` line takes effect at once, and only an unterminated line is discarded at a reconnection.
Expected (B2): the consumer gets every offset once. CONTROL=1 leaves out the cut."""
import contextlib
import json
import os

from harness import IS_CONTROL, expect, run_case
from lib_kafka import create_cluster
from lib_reads import append_lines

EVENT_COUNT = 100
CUT_OFFSET = 40


def check_stream():
    cluster = create_cluster(0, 1).start_until_ready()
    append_lines(cluster.voters[0], [(f"scan-{index}", [{"data_text": os.urandom(2000).hex()}]) for index in range(EVENT_COUNT)])
    offsets, data, headers, is_cut_pending = [], b"", {}, not IS_CONTROL
    while EVENT_COUNT - 1 not in offsets:
        with contextlib.closing(cluster.followers[0].create_connection()) as connection:
            connection.request("GET", "/v1/tail?from=0&encoding=text", headers=headers)
            for line in connection.getresponse():
                name, _, value = line.partition(b": ")
                if is_cut_pending and value.startswith(b'{"offset":%d,' % CUT_OFFSET):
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
    expect(offsets == list(range(EVENT_COUNT)), f"the consumer got {len(offsets)} of {EVENT_COUNT} events, and lacks the offsets {sorted(set(range(EVENT_COUNT)) - set(offsets))}")
    return "the consumer got every event once"


run_case(check_stream)
