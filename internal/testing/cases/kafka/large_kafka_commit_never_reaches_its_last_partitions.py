#!/usr/bin/env -S python3 -B
"""Steps: a gateway has a round trip of 200 ms to the voters. A librdkafka consumer commits 2,560 partitions again and again, and each commit outlasts its timeout.
Expected: every partition has a cursor within 70 s. With CONTROL=1, the packets are not delayed."""
import json

from harness import IS_CONTROL, are_ready, expect, poll_until, run_case, start_members, start_process, wait_until
from lib_delay import delay_connections
from lib_group import CONFLUENT_PYTHON
from lib_kafka import create_cluster, create_topic, run_cli

TOPICS, PARTITION_COUNT = [f"scans-{index}" for index in range(10)], 256
CONSUMER = """
import sys
from confluent_kafka import Consumer, KafkaException, TopicPartition
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "billing"})
while True:
    try:
        consumer.commit(offsets=[TopicPartition(topic, index, 0) for topic in sys.argv[3:] for index in range(int(sys.argv[2]))], asynchronous=False)
    except KafkaException as error:
        print("error", error, flush=True)
"""


def check_all_partitions_are_committed():
    cluster = create_cluster(gateway_count=1)
    gateway, expected_count = cluster.gateways[0], len(TOPICS) * PARTITION_COUNT
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")
    for topic in TOPICS:
        create_topic(cluster, topic, PARTITION_COUNT)
    if not IS_CONTROL:
        delay_connections(gateway, cluster.voters, 0.1)
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    start_process("consumer.log", CONFLUENT_PYTHON, "-c", CONSUMER, gateway.kafka_address, PARTITION_COUNT, *TOPICS)

    def count_cursors():
        return len(json.loads(run_cli(cluster, "cursors", "list", "--json"))["cursors"] or [])
    expect(poll_until(lambda: count_cursors() == expected_count, 70, 1), f"after 70 s, {count_cursors()} of {expected_count} partitions have a cursor")
    return f"all {expected_count} partitions have a cursor"


run_case(check_all_partitions_are_committed)
