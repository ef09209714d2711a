#!/usr/bin/env -S python3 -B
"""Steps: with no fault, the log gets 120,000 events of 4 KB. Each of 40 topics with two partitions then gets a record in partition 0, and a group commits it.
A confluent-kafka consumer calls `committed` with a timeout of 10 s.
For each topic, the OffsetFetch scans the log's last events again, in search of the end of partition 1.
Expected: `committed` returns the 40 offsets.
With CONTROL=1, both partitions of each topic get a record."""
import json
import os

from harness import IS_CONTROL, expect, get_last_line, require, run_case, run_command
from lib_kafka import create_cluster, create_topic

TOPICS = [f"payments-{index}" for index in range(40)]
APPEND_COUNT, EVENTS_PER_APPEND, EVENT_BYTES = 120, 1000, 4000
CLIENT = """
import sys, time
from confluent_kafka import Consumer, Producer, TopicPartition
broker, partition_count, *topics = sys.argv[1:]
producer, consumer, offsets = Producer({"bootstrap.servers": broker}), Consumer({"bootstrap.servers": broker, "group.id": "billing"}), []
for topic in topics:
    for partition in range(int(partition_count)):
        producer.produce(topic, b"payment", partition=partition, on_delivery=lambda _, m: offsets.append(TopicPartition(m.topic(), m.partition(), m.offset() + 1)))
producer.flush()
consumer.commit(offsets=offsets, asynchronous=False)
start_time = time.monotonic()
committed = consumer.committed([TopicPartition(topic, 0) for topic in topics], timeout=10)
print(sum(partition.offset > 0 for partition in committed), f"offsets after {time.monotonic() - start_time:.2f} s")
"""


def check_offsets_are_returned():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    for topic in TOPICS:
        create_topic(cluster, topic, 2)
    events = json.dumps([{"topic": "scans", "data_text": os.urandom(EVENT_BYTES // 2).hex()} for _ in range(EVENTS_PER_APPEND)])
    for index in range(APPEND_COUNT):
        response = gateway.send_request("/v1/appends", f'{{"request_id":"scans-{index}","events":{events}}}')[1]
        require(b'"offset"' in response, f"an append failed: {response[:300]}")
    result = run_command(os.environ.get("CONFLUENT_PYTHON", "python3"), "-c", CLIENT, gateway.kafka_address, 2 if IS_CONTROL else 1, *TOPICS)
    expect(result.stdout.startswith(f"{len(TOPICS)} offsets"), f"committed returned {result.stdout!r}: {get_last_line(result.stderr)}")
    return result.stdout


run_case(check_offsets_are_returned)
