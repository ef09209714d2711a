#!/usr/bin/env -S python3 -B
"""Steps: a follower's Kafka port refuses connections, as behind a firewall, and its other ports work. Consumers of franz-go and sarama with default settings start at a gateway.
In a second cluster, the port is blocked while they read from the follower.
FAULT=drop drops the packets instead. WAIT_SECONDS is the timeout for the record.
Expected: the gateway serves fetches when a client's follower fails it. With CONTROL=1, the port is open."""
import os
import time

from harness import IS_CONTROL, KAFKA_PORT, expect, poll_until, require, run_case, run_required, start_process
from lib_kafka import append_lines, create_cluster, create_topic, read_lines


def block_port(follower):
    verdict = os.environ.get("FAULT", "reject with tcp reset")
    run_required("nft", "-f", "-", input=f"table ip faults {{ chain input {{ type filter hook input priority 0;\nip daddr {follower.ip} tcp dport {KAFKA_PORT} {verdict}\n}}\n}}\n")


def expect_record(value):
    start_time, timeout_seconds = time.monotonic(), int(os.environ.get("WAIT_SECONDS", 25))
    has_read = poll_until(lambda: {f"sarama {value}", f"franz-go {value}"} <= set(read_lines("consumers.log", "record")), timeout_seconds)
    expect(has_read, f"after {timeout_seconds} s, the consumers have read only {read_lines('consumers.log', 'record')}")
    return round(time.monotonic() - start_time)


def check_consumers_read():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", ["payment"])
    time.sleep(2)
    if not IS_CONTROL:
        block_port(cluster.followers[0])
    start_process("consumers.log", "bin/kafka_follower_consumers", cluster.gateways[0].kafka_address, "payments")
    start_seconds = expect_record("payment")

    cluster = create_cluster(gateway_count=2, follower_count=1, name="second").start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", ["before"])
    time.sleep(2)
    start_process("consumers.log", "bin/kafka_follower_consumers", cluster.gateways[1].kafka_address, "payments")
    expect_record("before")
    require(b'quorlog_kafka_fetched_records_total{topic="payments"} 2' in cluster.followers[0].send_request("/metrics")[1], "the follower served no consumer")
    if not IS_CONTROL:
        block_port(cluster.followers[0])
    time.sleep(6)  # The responses to earlier fetches still pass.
    append_lines(cluster, "payments", ["after"])
    return f"both consumers read the record after {start_seconds} s, and {expect_record('after') + 6} s after the port was blocked while they read"


run_case(check_consumers_read, timeout_seconds=500, go_programs=["kafka_follower_consumers"])
