#!/usr/bin/env -S python3 -B
"""Steps: a running confluent-kafka consumer has assigned itself partition 0 of a topic, and has committed all its records under its own group ID.
Partition 1 gets a record. The operator runs `cursors prune TIME --yes`. The consumer restarts, and a record arrives in partition 0 while it is down.
Expected (docs/cli.md: only `end` selects running consumers that commit without joining their group): the consumer gets that record.
CONTROL=1 appends the other record to another topic."""
import datetime
import os
import time
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, run_case, run_required, start_process, stop_processes, wait_until
from lib_kafka import create_cluster, create_topic, run_cli

CONSUMER_SOURCE = """
import sys
from confluent_kafka import Consumer, TopicPartition
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "depot", "auto.commit.interval.ms": 200, "enable.partition.eof": True})
consumer.assign([TopicPartition("routes", 0)])
while True:
    if (message := consumer.poll(0.1)) is not None:
        print(message.error().name() if message.error() else message.value(), flush=True)
"""


def check_running_consumer_keeps_its_cursor():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    address = cluster.gateways[0].kafka_address
    create_topic(cluster, "routes", 2)
    create_topic(cluster, "scans", 2)

    def produce_record(topic, partition, value):
        run_required("kcat", "-P", "-b", address, "-t", topic, "-p", partition, input=value + "\n")

    def start_consumer():
        return start_process("consumer.log", os.environ["CONFLUENT_PYTHON"], "-c", CONSUMER_SOURCE, address)

    consumer = start_consumer()
    wait_until(lambda: "_PARTITION_EOF" in Path("consumer.log").read_text(), "the consumer to reach the end")
    produce_record("routes", 0, "route-1")
    wait_until(lambda: "depot@routes:0" in run_cli(cluster, "cursors"), "the consumer's commit")
    produce_record("scans" if IS_CONTROL else "routes", 1, "other")
    time.sleep(1)
    output = run_cli(cluster, "cursors", "prune", datetime.datetime.now(datetime.timezone.utc).isoformat(), "--yes")
    time.sleep(2)
    stop_processes([consumer])
    produce_record("routes", 0, "route-2")
    start_consumer()
    expect(poll_until(lambda: "route-2" in Path("consumer.log").read_text(), 10), f"the consumer never got route-2, after prune printed: {output}")
    return "the consumer got every record"


run_case(check_running_consumer_keeps_its_cursor)
