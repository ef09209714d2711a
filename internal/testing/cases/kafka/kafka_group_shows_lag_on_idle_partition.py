#!/usr/bin/env -S python3 -B
"""Steps: a confluent-kafka consumer reads all 10 records of `payments`, commits and exits. Then 140,000 events are appended to another topic.
CONFLUENT_PYTHON names an interpreter that has confluent-kafka; the default is python3.
Expected: the group's lag, which is the latest offset minus the committed offset, stays 0.
With CONTROL=1, nothing is appended to the other topic."""
import json
import os

from harness import IS_CONTROL, expect, require, run_case, run_required
from lib_kafka import append_lines, create_cluster, create_topic, run_cli

PYTHON = os.environ.get("CONFLUENT_PYTHON") or "python3"
OTHER_EVENT_COUNT = 0 if IS_CONTROL else 140_000
CONSUMER = """
import sys
from confluent_kafka import Consumer
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "billing", "auto.offset.reset": "earliest"})
consumer.subscribe(["payments"])
assert [message.value() for message in consumer.consume(10, 30)] == [b"%d" % index for index in range(10)]
consumer.commit(asynchronous=False)
consumer.close()
"""
LAG_MONITOR = """
import sys
from confluent_kafka import Consumer, TopicPartition
consumer, partition = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "billing"}), TopicPartition("payments", 0)
print([consumer.committed([partition], 20)[0].offset, consumer.get_watermark_offsets(partition, 20)[1]])
"""


def fetch_offsets(gateway):
    """Return the committed offset and the latest offset."""
    return json.loads(run_required(PYTHON, "-c", LAG_MONITOR, gateway.kafka_address))


def check_lag_stays_zero():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", range(10))
    run_required(PYTHON, "-c", CONSUMER, gateway.kafka_address)
    committed_offset, latest_offset = fetch_offsets(gateway)
    require(committed_offset == latest_offset, f"before the other appends, the committed offset is {committed_offset} and the latest {latest_offset}")
    if OTHER_EVENT_COUNT:
        append_lines(cluster, "parcel-scans", range(OTHER_EVENT_COUNT))
    committed_offset, latest_offset = fetch_offsets(gateway)
    summary = (f"after {OTHER_EVENT_COUNT} events of another topic, a group that has read every record has a lag of {latest_offset - committed_offset} "
               f"(committed offset {committed_offset}, latest offset {latest_offset})")
    expect(committed_offset == latest_offset, summary)
    listed = json.loads(run_cli(cluster, "cursors", "list", "--json"))
    lags = [cursor["lag"] for cursor in [*listed["cursors"], *cluster.find_leader().get_status()["cursors"]]]
    expect(lags == [0, 0], f"`quorlog cursors` and the leader's status show the lags {lags}, expected 0")
    return summary


run_case(check_lag_stays_zero)
