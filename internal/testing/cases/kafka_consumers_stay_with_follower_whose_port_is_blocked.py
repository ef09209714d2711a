#!/usr/bin/env -S python3 -B
"""Steps: a follower's Kafka port refuses connections, as behind a firewall, and its other ports work. Consumers of franz-go and sarama with default settings start at a gateway.
FAULT=drop drops the packets instead. WAIT_SECONDS is the timeout for the record.
Expected: the gateway serves fetches when a client's follower fails it. With CONTROL=1, the port is open."""
import os
import time

from harness import IS_CONTROL, KAFKA_PORT, expect, poll_until, run_case, run_required, start_process
from lib_kafka import append_lines, create_cluster, create_topic, read_lines


def check_consumers_read():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", ["payment"])
    time.sleep(2)
    if not IS_CONTROL:
        verdict = os.environ.get("FAULT", "reject with tcp reset")
        run_required("nft", "-f", "-", input=f"table ip faults {{ chain input {{ type filter hook input priority 0;\nip daddr {cluster.followers[0].ip} tcp dport {KAFKA_PORT} {verdict}\n}}\n}}\n")
    start_process("consumers.log", "bin/kafka_follower_consumers", cluster.gateways[0].kafka_address, "payments")
    start_time, timeout_seconds = time.monotonic(), int(os.environ.get("WAIT_SECONDS", 25))
    has_read = poll_until(lambda: len(read_lines("consumers.log", "record")) == 2, timeout_seconds)
    expect(has_read, f"after {timeout_seconds} s, the consumers have read only {read_lines('consumers.log', 'record')}")
    return f"both consumers read the record after {time.monotonic() - start_time:.0f} s"


run_case(check_consumers_read, timeout_seconds=500, go_programs=["kafka_follower_consumers"])
