#!/usr/bin/env -S python3 -B
"""Steps: a confluent-kafka producer with acks=0 and message.timeout.ms=10000 uploads to `scans` for 20 s over a link of 40 Mbit/s, with at most 2 s
of records in its queue. After 3 s it sends its first record to the existing topic `alerts`.
Expected: that record is stored, because the cluster is healthy and a Metadata request reaches the gateway in under 1 s.
With CONTROL=1, the producer has acks=all."""
import os
from pathlib import Path

from harness import IS_CONTROL, expect, require, run_case, start_process
from lib_kafka import create_cluster, create_topic, read_lines, read_topic
from lib_kafka_link import limit_kafka_bandwidth

PRODUCER = """
import sys, time
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "acks": sys.argv[2], "message.timeout.ms": int(sys.argv[3])})
start_time, alert_time = time.monotonic(), None
while time.monotonic() < start_time + 20:
    while len(producer) > 10000:
        producer.poll(0.01)
    producer.produce("scans", "x" * 1000)
    if not alert_time and time.monotonic() > start_time + 3:
        alert_time = time.monotonic()
        producer.produce("alerts", "alert", on_delivery=lambda error, _: print("alert", error or "delivered", f"after {time.monotonic() - alert_time:.1f} s", flush=True))
producer.flush()
"""


def check_second_topic():
    limit_kafka_bandwidth()
    cluster = create_cluster(gateway_count=1).start_until_ready()
    for topic in ("scans", "alerts"):
        create_topic(cluster, topic, 1)
    producer = start_process("producer.log", os.environ["CONFLUENT_PYTHON"], "-c", PRODUCER, cluster.gateways[0].kafka_address, "all" if IS_CONTROL else 0,
                             os.environ.get("MESSAGE_TIMEOUT_MS", 10000))
    require(producer.wait(60) == 0, Path("producer.log").read_text()[-300:])
    summary = f"the delivery report is {read_lines('producer.log', 'alert')}"
    expect(read_topic(cluster, "alerts") == ["alert"], f"the record is not stored; {summary}")
    return summary


run_case(check_second_topic)
