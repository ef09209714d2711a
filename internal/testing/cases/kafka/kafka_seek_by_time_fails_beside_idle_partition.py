#!/usr/bin/env -S python3 -B
"""Steps: with no fault, a topic with two partitions gets one record, and the log then gets 1 GB of other events, which is 4 to 15 s of peak load.
Eight kcat consumers start at times just before that record. For the partition without a record, each search scans the log to its end.
Expected: each consumer prints the record. A search that is limited to 256 MiB or 3 s, and then returns an earlier offset, achieves that.
With CONTROL=1, both partitions get a record."""
import json
import os
import time
from pathlib import Path

from harness import IS_CONTROL, expect, get_last_line, require, run_case, run_required, start_process
from lib_kafka import create_cluster, create_topic, read_lines

APPEND_COUNT, EVENTS_PER_APPEND, EVENT_BYTES, CONSUMER_COUNT = 250, 1000, 4000, 8


def check_consumers_start():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    create_topic(cluster, "payments", 2)
    start_milliseconds = int(time.time() * 1000) - 1000
    for partition in range(2 if IS_CONTROL else 1):
        run_required("kcat", "-b", gateway.kafka_address, "-P", "-t", "payments", "-p", partition, input=f"payment-{partition}\n")
    events = json.dumps([{"topic": "scans", "data_text": os.urandom(EVENT_BYTES // 2).hex()} for _ in range(EVENTS_PER_APPEND)])
    for index in range(APPEND_COUNT):
        response = gateway.send_request("/v1/appends", f'{{"request_id":"scans-{index}","events":{events}}}')[1]
        require(b'"offset"' in response, f"an append failed: {response[:300]}")
    consumers = {f"consumer-{index}.log": start_process(f"consumer-{index}.log", "kcat", "-b", gateway.kafka_address, "-C", "-t", "payments", "-c", 1,
                                                        "-o", f"s@{start_milliseconds + index}") for index in range(CONSUMER_COUNT)}
    failures = [get_last_line(Path(path).read_text()) for path, process in consumers.items() if process.wait(60) or not read_lines(path, "payment-")]
    expect(not failures, f"{len(failures)} of {CONSUMER_COUNT} consumers printed no record: {set(failures)}")
    return "each consumer printed a record"


run_case(check_consumers_start)
