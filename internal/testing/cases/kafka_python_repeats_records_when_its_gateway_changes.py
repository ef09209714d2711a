#!/usr/bin/env -S python3 -B
"""Steps: a kafka-python consumer iterates over a topic through a substitute gateway, and its own gateway then starts. It loads metadata and sends a Fetch there,
while one still waits at the substitute. It is paused while a record arrives, so it handles both responses together.
Expected: it gets each record once. With CONTROL=1, its own gateway does not start."""
import signal
import time

from harness import IS_CONTROL, expect, poll_until, run_case, start_process, stop_members, wait_until
from lib_kafka import KAFKA_PYTHON, append_lines, create_cluster, create_topic, find_client_id, find_partition_leader, read_lines

CONSUMER = """
import sys
from kafka import KafkaConsumer, TopicPartition
consumer = KafkaConsumer(bootstrap_servers=sys.argv[1], client_id=sys.argv[2], auto_offset_reset="earliest", metadata_max_age_ms=500, fetch_max_wait_ms=20000)
consumer.assign([TopicPartition("payments", 0)])
for record in consumer:
    print("record", record.value.decode(), flush=True)
"""


def check_each_record_arrives_once():
    cluster = create_cluster(gateway_count=3).start_until_ready()
    own, seed, _ = cluster.gateways
    create_topic(cluster, "payments", 1)
    wait_until(lambda: all(gateway.get_status().get("feature_level", 0) >= 4 for gateway in cluster.gateways), "feature level 4")
    client_id = find_client_id(own)
    stop_members([own], signal.SIGTERM)
    append_lines(cluster, "payments", ["first"])
    consumer = start_process("consumer.log", KAFKA_PYTHON, "-c", CONSUMER, seed.kafka_address, client_id)
    wait_until(lambda: read_lines("consumer.log", "record"), "the first record")
    if not IS_CONTROL:
        own.start_process()
        wait_until(lambda: find_partition_leader(seed, client_id) == own.kafka_address, f"the client to be routed to {own.name}")
    time.sleep(2)
    consumer.send_signal(signal.SIGSTOP)
    append_lines(cluster, "payments", ["second"])
    time.sleep(1)
    consumer.send_signal(signal.SIGCONT)
    append_lines(cluster, "payments", ["third"])
    poll_until(lambda: "third" in read_lines("consumer.log", "record"), 30)
    expect((values := read_lines("consumer.log", "record")) == ["first", "second", "third"], f"the consumer got {values}")
    return "the consumer got each record once"


run_case(check_each_record_arrives_once)
