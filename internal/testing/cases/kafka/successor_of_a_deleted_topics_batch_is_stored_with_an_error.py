#!/usr/bin/env -S python3 -B
"""Steps: an idempotent producer stores a batch. Its topic is deleted, an admin tries to create it again, and the producer sends the same batch and a new successor together.
Expected: the creation and both batches are refused, and the log has only the batch from before the deletion."""
import socket

from harness import KAFKA_PORT, expect, require, run_case, wait_until
from lib_kafka import create_cluster, create_topic, expect_refused_creation, run_cli
from lib_raw_producer import encode_request, read_error_code, send_batch

VALUES = [b"first", b"second"]


def check_successor():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 4 for member in cluster.members), "feature level 4")
    create_topic(cluster, "payments", 1)
    connection = socket.create_connection((cluster.gateways[0].ip, KAFKA_PORT))
    require(send_batch(connection, 0, VALUES[:1]) == 0, "the first batch was refused")
    run_cli(cluster, "topics", "delete", "payments")
    expect_refused_creation(cluster, "payments")
    connection.sendall(b"".join(encode_request(sequence, [value]) for sequence, value in enumerate(VALUES)))
    codes = [read_error_code(connection) for _ in VALUES]
    stored = run_cli(cluster, "read").splitlines()
    expect(0 not in codes and stored == ["first"], f"the batches got the error codes {codes}, and the log has {stored}")
    return "both batches were refused, and neither is stored"


run_case(check_successor)
