#!/usr/bin/env -S python3 -B
"""Steps: with no fault, three confluent-kafka producers with `acks=0` each send one record to an invalid topic name, which fails at once. Each then uploads 40 MB to a valid topic,
flushes and exits. They load metadata every 20 ms, as in kafka_upload_without_acks_loses_records_at_close, and every such request also names the invalid topic.
Expected (docs/kafka.md): Metadata responses wait unless they name a topic that is new to the connection, so every record is stored.
With CONTROL=1, the first record is omitted."""
import os
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, run_case, start_process
from lib_kafka import create_cluster, create_topic, read_topic

PRODUCER_COUNT, RECORD_COUNT = 3, 100_000
PRODUCER = """
import os, sys
from confluent_kafka import Producer
address, topic, failing_topic, record_count = sys.argv[1:]
producer = Producer({"bootstrap.servers": address, "acks": 0, "topic.metadata.refresh.interval.ms": 20, "queue.buffering.max.messages": 1000000})
if failing_topic:
    producer.produce(failing_topic, "x", on_delivery=lambda error, _: print("first record:", error, flush=True))
    producer.flush()
errors = []
for value in [f"{index:08d}{os.urandom(196).hex()}" for index in range(int(record_count))]:
    producer.produce(topic, value, on_delivery=lambda error, _: error and errors.append(error))
sys.exit(bool(producer.flush() or errors))
"""


def check_all_records_are_stored():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    topics = [f"scans-{number}" for number in range(PRODUCER_COUNT)]
    for topic in topics:
        create_topic(cluster, topic, 1)
    producers = [start_process(f"{topic}.log", os.environ["CONFLUENT_PYTHON"], "-c", PRODUCER, cluster.gateways[0].kafka_address, topic,
                               "" if IS_CONTROL else "invalid topic!", RECORD_COUNT) for topic in topics]
    exit_codes = [producer.wait(90) for producer in producers]
    poll_until(lambda: cluster.find_leader().get_status()["end_offset"] >= PRODUCER_COUNT * RECORD_COUNT, 60)
    results = [(exit_code, len(set(read_topic(cluster, topic)))) for topic, exit_code in zip(topics, exit_codes)]
    summary = f"the exit codes and the stored counts of {RECORD_COUNT} records are {results}; {Path('scans-0.log').read_text()[:200]}"
    expect(all(result == (0, RECORD_COUNT) for result in results), summary)
    return summary


run_case(check_all_records_are_stored)
