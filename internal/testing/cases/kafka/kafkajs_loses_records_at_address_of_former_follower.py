#!/usr/bin/env -S python3 -B
"""Steps: the only follower with the Kafka API is stopped for good, and a new gateway gets its address. No fault occurs. An idempotent
kafkajs producer then starts, with that address as its bootstrap server. Metadata for kafkajs lists a dead follower as node 1, so two node IDs
name the bootstrap address. kafkajs sends Produce requests without records and reports success.
Expected: every record whose `send` succeeded is in the log.
With CONTROL=1, the new gateway has another address."""
import signal
import time

from harness import IS_CONTROL, expect, run_case, stop_members, wait_until
from lib_kafka import KAFKAJS_PRODUCER, create_cluster, create_topic, find_client_id, read_lines, read_topic, start_node_script


def check_acknowledged_records_are_stored():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    time.sleep(2)
    stop_members(cluster.followers, signal.SIGTERM)
    time.sleep(2)
    gateway = cluster.add_member("gateway", "gateway-3")
    if not IS_CONTROL:
        gateway.ip = cluster.followers[0].ip
    gateway.start_process()
    wait_until(gateway.is_ready, "the new gateway to be ready")
    time.sleep(5)

    producer = start_node_script("producer", KAFKAJS_PRODUCER, gateway.kafka_address, find_client_id(gateway))
    wait_until(lambda: len(read_lines("producer.log", "acknowledged")) >= 100, "100 acknowledgements")
    producer.kill()
    acknowledged, stored = read_lines("producer.log", "acknowledged"), set(read_topic(cluster, "payments"))
    missing = [value for value in acknowledged if value not in stored]
    expect(not missing, f"{len(missing)} of {len(acknowledged)} acknowledged records are not in the log")
    return f"all {len(acknowledged)} acknowledged records are in the log"


run_case(check_acknowledged_records_are_stored)
