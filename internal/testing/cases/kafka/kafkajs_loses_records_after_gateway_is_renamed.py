#!/usr/bin/env -S python3 -B
"""Steps: one of three gateways is stopped and replaced by a gateway with another --name at the same address. Later an idempotent kafkajs
producer starts, with that address as its bootstrap server, and awaits one `send` every 50 ms. Three voters are then paused for 6 s.
A member without a quorum adds dead gateways to its metadata, so two node IDs name the bootstrap address. kafkajs keeps the dead one's ID for
that address, and from then on sends Produce requests without records and reports success. metadataMaxAge is 2 s instead of 5 minutes.
Expected: every record whose `send` succeeded is in the log.
With CONTROL=1, the replacement keeps the name."""
import signal
import time

from harness import IS_CONTROL, are_ready, expect, require, run_case, signal_members, stop_members, wait_until
from lib_kafka import KAFKAJS_PRODUCER, create_cluster, create_topic, find_client_id, read_lines, read_topic, start_node_script


def count_acknowledged():
    return len(read_lines("producer.log", "acknowledged"))


def check_acknowledged_records_are_stored():
    cluster = create_cluster(gateway_count=3).start_until_ready()
    gateway = cluster.gateways[0]
    create_topic(cluster, "payments", 1)
    time.sleep(2)
    stop_members([gateway], signal.SIGTERM)
    time.sleep(2)
    if not IS_CONTROL:
        gateway.name = "gateway-4"
    gateway.start_process()
    wait_until(gateway.is_ready, "the replacement to be ready")
    time.sleep(5)

    producer = start_node_script("producer", KAFKAJS_PRODUCER, gateway.kafka_address, find_client_id(gateway))
    wait_until(lambda: count_acknowledged() >= 20, "20 acknowledgements")
    require(set(read_lines("producer.log", "acknowledged")) <= set(read_topic(cluster, "payments")), "records are missing before the pause")
    signal_members(cluster.voters[:3], signal.SIGSTOP)
    time.sleep(6)
    signal_members(cluster.voters[:3], signal.SIGCONT)
    wait_until(lambda: are_ready(cluster.members), "all members to be ready")
    expected_count = count_acknowledged() + 200
    wait_until(lambda: count_acknowledged() >= expected_count, "200 more acknowledgements")
    producer.kill()

    acknowledged, stored = read_lines("producer.log", "acknowledged"), set(read_topic(cluster, "payments"))
    missing = [value for value in acknowledged if value not in stored]
    expect(not missing, f"{len(missing)} of {len(acknowledged)} acknowledged records are not in the log: {missing[:1]} to {missing[-1:]}")
    return f"all {len(acknowledged)} acknowledged records are in the log"


run_case(check_acknowledged_records_are_stored)
