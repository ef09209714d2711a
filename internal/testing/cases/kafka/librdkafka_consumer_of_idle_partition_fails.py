#!/usr/bin/env -S python3 -B
"""Steps: with no fault, kcat consumes the topic `payments` with default settings, once alone and once in a group. The topic is idle while the log gets
1,050,000 other events, which is 15 s of peak load. Each 65,536 events, the member sends an empty batch. librdkafka takes a response without
a record for a truncated one, and doubles its fetch size. From the eleventh, it reports MSG_SIZE_TOO_LARGE to the application, and kcat exits with 1.
Expected: the empty batches only move the consumers, which then print the topic's next record.
With CONTROL=1, the topic gets a record every 50,000 events, so its partition is never idle."""
import json
import time
from pathlib import Path

from harness import IS_CONTROL, expect, get_last_line, poll_until, require, run_case, start_process, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, read_lines

STEP_COUNT, APPENDS_PER_STEP, EVENTS_PER_APPEND = 21, 5, 10_000


def check_consumers_continue():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", ["payment-first"])
    flags_by_name = {"single": ["-C", "-t", "payments"], "group": ["-G", "billing", "-X", "auto.offset.reset=earliest", "payments"]}
    consumers = {name: start_process(f"{name}.log", "kcat", "-b", cluster.gateways[0].kafka_address, "-u", "-q", *flags) for name, flags in flags_by_name.items()}
    wait_until(lambda: all(read_lines(f"{name}.log", "payment-first") for name in consumers), "both consumers to print the first record")

    events = [{"topic": "scans", "data_text": "scan"}] * EVENTS_PER_APPEND
    for step in range(STEP_COUNT):
        body = "".join(json.dumps({"request_id": f"scans-{step}-{index}", "events": events}) + "\n" for index in range(APPENDS_PER_STEP))
        response = cluster.gateways[0].send_request("/v1/appends", body)[1]
        require(response.count(b'"offset"') == APPENDS_PER_STEP, f"an append failed: {response[:300]}")
        if IS_CONTROL:
            append_lines(cluster, "payments", [f"payment-{step}"])
        time.sleep(0.7)
    append_lines(cluster, "payments", ["payment-last"])

    poll_until(lambda: all(read_lines(f"{name}.log", "payment-last") for name in consumers), 30)
    failures = [f"{name}: exit code {process.poll()}, {get_last_line(Path(f'{name}.log').read_text())}" for name, process in consumers.items()
                if process.poll() is not None or not read_lines(f"{name}.log", "payment-last")]
    expect(not failures, f"{len(failures)} of 2 consumers did not print the last record: {failures}")
    return "both consumers printed the last record"


run_case(check_consumers_continue)
