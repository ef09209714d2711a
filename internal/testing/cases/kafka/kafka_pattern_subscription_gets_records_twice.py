#!/usr/bin/env -S python3 -B
"""Steps: `payments` has 10 records. A kafka-python consumer subscribes to the pattern `.*`, the default of MirrorMaker 2. That also matches `events`, the view of the whole log.
Like the Java client, kafka-python omits internal topics from a pattern.
KAFKA_PYTHON names an interpreter that has kafka-python; the default is python3.
Expected: the consumer gets each record once.
With CONTROL=1, the pattern is `pay.*`."""
import collections
import time

from harness import IS_CONTROL, expect, run_case, start_process, wait_until
from lib_kafka import KAFKA_PYTHON, append_lines, create_cluster, create_topic, read_lines

PATTERN = "pay.*" if IS_CONTROL else ".*"
RECORD_COUNT = 10
CONSUMER = """
import sys
from kafka import KafkaConsumer
consumer = KafkaConsumer(bootstrap_servers=sys.argv[1], group_id="mirror", auto_offset_reset="earliest")
consumer.subscribe(pattern=sys.argv[2])
for record in consumer:
    print("record", record.topic, record.value.decode(), flush=True)
"""


def count_records_by_topic():
    return collections.Counter(line.split()[0] for line in read_lines("consumer.log", "record"))


def check_each_record_arrives_once():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", [f"payment-{index}" for index in range(RECORD_COUNT)])
    start_process("consumer.log", KAFKA_PYTHON, "-c", CONSUMER, cluster.gateways[0].kafka_address, PATTERN)
    wait_until(lambda: count_records_by_topic()["payments"] >= RECORD_COUNT, f"{RECORD_COUNT} records of `payments`")
    time.sleep(3)
    record_counts = count_records_by_topic()
    summary = f"the pattern {PATTERN} delivered {sum(record_counts.values())} records for {RECORD_COUNT} appended: {dict(record_counts)}"
    expect(sum(record_counts.values()) == RECORD_COUNT, summary)
    return summary


run_case(check_each_record_arrives_once)
