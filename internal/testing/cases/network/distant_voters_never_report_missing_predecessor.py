#!/usr/bin/env -S python3 -B
"""Steps: the round trip between healthy voters is 300 ms (RTT). An HTTP line names an `after` that was never sent,
and a Kafka producer sends a batch whose predecessor was lost, three times.
Expected: predecessor_missing (docs/api.md, `after`) and OUT_OF_ORDER_SEQUENCE_NUMBER. With CONTROL=1 the round trip is 40 ms."""
import json
import os
import socket
import struct
import time

from harness import IS_CONTROL, KAFKA_PORT, expect, require, run_case
from lib_packet_delay import delay_packets_to
from lib_kafka import create_cluster, create_topic

ROUND_TRIP_MS = 40 if IS_CONTROL else int(os.environ.get("RTT", 300))
OUT_OF_ORDER_SEQUENCE_NUMBER = 45


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def encode_batch(first_sequence, values):
    """Each value must have under 50 bytes, so that every varint is one byte."""
    records = b""
    for index, value in enumerate(values):
        record = bytes([0, 0, 2 * index, 1, 2 * len(value)]) + value + b"\0"
        records += bytes([2 * len(record)]) + record
    body = struct.pack(">hiqqqhii", 0, len(values) - 1, 1000, 1000, 42, 0, first_sequence, len(values)) + records
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body


def send_batch(connection, first_sequence, values):
    """Send a Produce of version 3 for partition 0 of payments, and return its error code."""
    batch, topic = encode_batch(first_sequence, values), b"payments"
    request = struct.pack(">hhihhhiih", 0, 3, 1, -1, -1, -1, 30000, 1, len(topic)) + topic + struct.pack(">iii", 1, 0, len(batch)) + batch
    connection.sendall(struct.pack(">i", len(request)) + request)
    response = connection.recv(struct.unpack(">i", connection.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)
    return struct.unpack_from(">h", response, 18 + len(topic))[0]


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
