#!/usr/bin/env -S python3 -B
"""Steps: the round trip between healthy voters is 300 ms (RTT). An HTTP line names an `after` that was never sent,
and a Kafka producer sends a batch whose predecessor was lost, three times.
Expected: predecessor_missing (docs/api.md, `after`) and OUT_OF_ORDER_SEQUENCE_NUMBER. With CONTROL=1 the round trip is 40 ms."""
import json
import os
import socket
import time

from harness import IS_CONTROL, KAFKA_PORT, expect, require, run_case
from lib_packet_delay import delay_packets_to
from lib_kafka import create_cluster, create_topic
from lib_raw_producer import OUT_OF_ORDER_SEQUENCE_NUMBER, send_batch

ROUND_TRIP_MS = 40 if IS_CONTROL else int(os.environ.get("RTT", 300))


def check_missing_predecessor_is_reported():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    create_topic(cluster, "payments", 1)
    require(send_batch(socket.create_connection((gateway.ip, KAFKA_PORT)), 0, [b"a0", b"a1"]) == 0, "the first batch was refused")
    delay_packets_to(cluster.voters, ROUND_TRIP_MS / 2)
    time.sleep(5)
    gateway.append_events("warm-up", 3)
    line = {"request_id": "payment", "after_any": "order", "events": [{"data_text": "payment"}]}
    status_code, body = gateway.send_request("/v1/appends", json.dumps(line).encode())
    error_codes = [send_batch(socket.create_connection((gateway.ip, KAFKA_PORT)), 4, [b"c0", b"c1"]) for _ in range(3)]
    gateway.append_events("healthy", 1)
    summary = f"Kafka error codes {error_codes}; HTTP {status_code} {body[:260]}"
    expect(b"predecessor_missing" in body and OUT_OF_ORDER_SEQUENCE_NUMBER in error_codes, summary)
    return summary


run_case(check_missing_predecessor_is_reported, go_programs=["delay_packets"])
