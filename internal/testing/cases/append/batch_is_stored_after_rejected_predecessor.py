#!/usr/bin/env -S python3 -B
"""Steps: a producer that is written out here stores batch B with the sequences 0 to 1. It abandons B and reuses those sequences for batch C,
which gets OUT_OF_ORDER_SEQUENCE_NUMBER. It then sends C's successor D, with the sequences 2 to 3, on a new connection.
Expected: D is not stored, because its predecessor C was rejected.
With CONTROL=1, D is sent on the connection of C."""
import socket

from harness import IS_CONTROL, KAFKA_PORT, expect, require, run_case
from lib_kafka import create_cluster, create_topic, read_topic
from lib_raw_producer import OUT_OF_ORDER_SEQUENCE_NUMBER, send_batch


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
