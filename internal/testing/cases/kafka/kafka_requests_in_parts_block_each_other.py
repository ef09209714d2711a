#!/usr/bin/env -S python3 -B
"""Steps: 16 idempotent franz-go producers flush a backlog at the same time to a gateway of 128 MiB, in batches of the default 1 MB with request IDs,
and with Java's request timeout of 30 s. Another client appends 200 KB over HTTP through that gateway five times a second.
Expected: for 25 s, the log never stops growing for 12 s while records are pending, and no producer fails. With CONTROL=1, the gateway has no memory limit."""
import collections
import threading
import time
import uuid

from harness import IS_CONTROL, expect, run_case, start_process, wait_until
from lib_kafka import create_cluster, create_topic, read_lines, read_topic

PRODUCER_COUNT, RECORD_COUNT, PARTITION_COUNT = 16, 110_000, 12


def check_uploads_progress():
    cluster = create_cluster(gateway_count=1)
    gateway = cluster.gateways[0]
    gateway.flags += [] if IS_CONTROL else ["--memory-limit", "128MiB"]
    cluster.start_until_ready()
    create_topic(cluster, "scans", PARTITION_COUNT)
    leader, status_codes = cluster.find_leader(), []

    def append_over_http():
        while True:
            status_codes.append(gateway.send_request("/v1/events", b"x" * 200_000, {"Idempotency-Key": str(uuid.uuid4())})[0])
            time.sleep(0.2)

    threading.Thread(target=append_over_http, daemon=True).start()
    start_process("producers.log", "bin/bulk_producers", "-broker", gateway.kafka_address, "-producers", PRODUCER_COUNT, "-records", RECORD_COUNT, "-partitions", PARTITION_COUNT)
    wait_until(lambda: read_lines("producers.log", "state"), "the buffering of the records")
    start_time = progress_time = time.monotonic()
    stored_count, longest_stall, results = 0, 0, []
    while len(results) < PRODUCER_COUNT and longest_stall < 12 and time.monotonic() - start_time < 25:
        time.sleep(1)
        current_count = leader.get_status().get("end_offset", 0) - status_codes.count(201)
        if current_count > stored_count + 10:
            stored_count, progress_time = current_count, time.monotonic()
        longest_stall, results = max(longest_stall, time.monotonic() - progress_time), read_lines("producers.log", "result")
    summary = (f"after {time.monotonic() - start_time:.0f} s, {stored_count} of {PRODUCER_COUNT * RECORD_COUNT} records are stored, "
               f"the log did not grow for {longest_stall:.0f} s, and the results are {dict(collections.Counter(results))}")
    expect(longest_stall < 12 and set(results) <= {"success"}, summary)
    if len(results) < PRODUCER_COUNT:
        return summary
    last_indexes, values = {}, read_topic(cluster, "scans")
    for name, index, _ in (value.split("/") for value in values):
        key = (name, int(index) % PARTITION_COUNT)
        expect(int(index) == last_indexes.get(key, key[1] - PARTITION_COUNT) + PARTITION_COUNT, f"record {name}/{index} is out of order")
        last_indexes[key] = int(index)
    expect(len(values) == PRODUCER_COUNT * RECORD_COUNT, f"the topic has {len(values)} records")
    return summary


run_case(check_uploads_progress, go_programs=["bulk_producers"])
