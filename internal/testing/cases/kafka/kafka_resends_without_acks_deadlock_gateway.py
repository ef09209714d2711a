#!/usr/bin/env -S python3 -B
"""Steps: librdkafka uploads records with `quorlog-request-id`, compression and acks=0 to a gateway of 128 MiB. It then sends them again with
new timestamps, followed by one new record. The batches fill the gateway's memory for clients while the first waits for its comparison with the log.
Expected: the new record is stored. With CONTROL=1, the gateway has no memory limit."""
import os
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, require, run_case, start_process, wait_until
from lib_kafka import create_cluster, create_topic

RECORD_COUNT = 20_000
PRODUCER = """
import sys, time
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "acks": 0, "compression.type": "gzip", "linger.ms": 1000, "batch.size": 3_000_000, "message.max.bytes": 4_000_000})
for index in range(int(sys.argv[2])):
    producer.produce("scans", str(index).ljust(3000, "."), headers={"quorlog-request-id": f"scan-{index}"})
producer.flush()
time.sleep(600)
"""


def check_resends_complete():
    require(os.environ.get("CONFLUENT_PYTHON"), "CONFLUENT_PYTHON is not set")
    cluster = create_cluster(gateway_count=1)
    gateway = cluster.gateways[0]
    gateway.flags += [] if IS_CONTROL else ["--memory-limit", "128MiB"]
    cluster.start_until_ready()
    create_topic(cluster, "scans", 1)
    Path("producer.py").write_text(PRODUCER)

    def count_events():
        return cluster.find_leader().get_status()["end_offset"]

    start_process("first.log", os.environ["CONFLUENT_PYTHON"], "producer.py", gateway.kafka_address, RECORD_COUNT)
    wait_until(lambda: count_events() == RECORD_COUNT, "the first upload")
    start_process("second.log", os.environ["CONFLUENT_PYTHON"], "producer.py", gateway.kafka_address, RECORD_COUNT + 1)
    expect(poll_until(lambda: count_events() == RECORD_COUNT + 1, int(os.environ.get("WAIT_SECONDS", 45))), f"the log has {count_events()} events, expected {RECORD_COUNT + 1}")
    return "the record after the resends is stored"


run_case(check_resends_complete)
