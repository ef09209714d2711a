"""Uploads with acks=0 and `quorlog-request-id`, whose gateway refuses some appends as overloaded."""
import os
import time
from pathlib import Path

from harness import expect, start_process, wait_until
from lib_kafka import create_topic, read_topic

# The gateway abandons an append after a minute.
UPLOAD_TIMEOUT_SECONDS = 55
PRODUCER = """
import os, sys, time
from confluent_kafka import Producer
address, topic, record_count = sys.argv[1:]
producer = Producer({"bootstrap.servers": address, "acks": 0, "queue.buffering.max.messages": 1000000})
producer.list_topics(topic)
open(topic + ".ready", "w")
while not os.path.exists("start"):
    time.sleep(0.01)
for index in range(int(record_count)):
    producer.produce(topic, str(index).ljust(1000, "."), headers={"quorlog-request-id": f"{topic}-{index}"})
producer.flush()
time.sleep(600)
"""


def start_producers(cluster, topics, record_count):
    """Start one librdkafka producer for each of topics. They send once the file `start` exists, and then stay connected."""
    Path("producer.py").write_text(PRODUCER)
    for topic in topics:
        create_topic(cluster, topic, 1)
        start_process("producer.log", os.environ["CONFLUENT_PYTHON"], "producer.py", cluster.gateways[0].kafka_address, topic, record_count)
    wait_until(lambda: all(Path(f"{topic}.ready").exists() for topic in topics), "the producers")


def count_events(cluster):
    return cluster.voters[0].get_status().get("end_offset", 0)


def expect_complete_upload(cluster, topics, record_count):
    """Expect record_count records in order in each of topics, and return a summary."""
    start_time, total_count = time.monotonic(), record_count * len(topics)
    while (stored_count := count_events(cluster)) < total_count and time.monotonic() - start_time < UPLOAD_TIMEOUT_SECONDS:
        time.sleep(0.2)
    results = [line.removeprefix("quorlog_appends_total") for line in cluster.gateways[0].send_request("/metrics")[1].decode().splitlines()
               if line.startswith("quorlog_appends_total") and not line.endswith(" 0")]
    summary = f"{stored_count} of {total_count} records after {time.monotonic() - start_time:.0f} s; the gateway's results: {results}"
    expect(stored_count == total_count, summary)
    for topic in topics:
        expect([int(line.rstrip(".")) for line in read_topic(cluster, topic)] == list(range(record_count)), f"{topic} is out of order")
    return summary
