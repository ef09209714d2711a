#!/usr/bin/env -S python3 -B
"""Steps: a producer that is written out here stores batch B with the sequences 0 to 1. It abandons B and reuses those sequences for batch C,
which gets OUT_OF_ORDER_SEQUENCE_NUMBER. It then sends C's successor D, with the sequences 2 to 3, on a new connection.
Expected: D is not stored, because its predecessor C was rejected.
With CONTROL=1, D is sent on the connection of C."""
import socket
import struct

from harness import IS_CONTROL, KAFKA_PORT, expect, require, run_case
from lib_kafka import create_cluster, create_topic, read_topic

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


def check_successor_is_refused():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    address = (cluster.gateways[0].ip, KAFKA_PORT)
    connection = socket.create_connection(address)
    require(send_batch(connection, 0, [b"b0", b"b1"]) == 0, "B was refused")
    require(send_batch(connection, 0, [b"c0", b"c1"]) == OUT_OF_ORDER_SEQUENCE_NUMBER, "C did not get a sequence error")
    error_code = send_batch(connection if IS_CONTROL else socket.create_connection(address), 2, [b"d0", b"d1"])
    stored = read_topic(cluster, "payments")
    expect("d0" not in stored, f"D got the error code {error_code}, and the log has {stored}")
    return f"D got the error code {error_code}"


run_case(check_successor_is_refused)
