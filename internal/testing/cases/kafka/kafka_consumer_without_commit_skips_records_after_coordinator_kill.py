#!/usr/bin/env -S python3 -B
"""Steps: a confluent-kafka consumer with the default settings, which include auto.offset.reset=latest, fetches at the end of an idle topic, so it has not committed yet.
Its coordinator is killed, and 100 records are appended. The consumer processes each for 100 ms. If the next coordinator did not know its member ID,
the consumer would lose its assignment, join again and reset to the latest offset.
CONFLUENT_PYTHON names an interpreter that has confluent-kafka; the default is python3.
Expected: the consumer gets all 100 records. Duplicates are permitted.
With CONTROL=1, a gateway that is not the coordinator is killed."""
import os
import struct
import time

from harness import IS_CONTROL, expect, poll_until, require, run_case, start_process, stop_members, wait_until
from lib_guards import KafkaConnection, encode_kafka_string
from lib_kafka import append_lines, create_cluster, create_topic, read_lines

PYTHON = os.environ.get("CONFLUENT_PYTHON") or "python3"
FIND_COORDINATOR_KEY = 10
RECORD_COUNT = 100
CONSUMER = """
import sys, time
from confluent_kafka import Consumer
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "billing"})
consumer.subscribe(["payments"], on_lost=lambda *_: print("lost", flush=True))
has_fetched = False
while True:
    if (message := consumer.poll(0.1)) is not None and not message.error():
        print("record", message.value().decode(), flush=True)
        time.sleep(0.1)
    # Only a Fetch response sets the cached high watermark, so the consumer has a position by then.
    if not has_fetched and any(consumer.get_watermark_offsets(partition, cached=True)[1] >= 0 for partition in consumer.assignment()):
        has_fetched = True
        print("fetched", flush=True)
"""


def find_coordinator(gateways):
    response = KafkaConnection(gateways[0]).send_request(FIND_COORDINATOR_KEY, 0, encode_kafka_string("billing"))
    error_code, _, host_length = struct.unpack_from(">hih", response)
    require(error_code == 0, f"FindCoordinator returned error_code {error_code}")
    return next(gateway for gateway in gateways if gateway.ip == response[8:8 + host_length].decode())


def has_received_last_record(cluster):
    append_lines(cluster, "payments", ["last"])
    time.sleep(1)
    return "last" in read_lines("consumer.log", "record")


def check_consumer_gets_every_record():
    cluster = create_cluster(gateway_count=3).start_until_ready()
    create_topic(cluster, "payments", 1)
    time.sleep(2)
    start_process("consumer.log", PYTHON, "-c", CONSUMER, ",".join(gateway.kafka_address for gateway in cluster.gateways))
    wait_until(lambda: read_lines("consumer.log", "fetched"), "the consumer's first Fetch response")
    coordinator = find_coordinator(cluster.gateways)
    stop_members([next(gateway for gateway in cluster.gateways if gateway is not coordinator) if IS_CONTROL else coordinator])
    expected = [f"payment-{index}" for index in range(RECORD_COUNT)]
    append_lines(cluster, "payments", expected)
    expect(poll_until(lambda: has_received_last_record(cluster), 90), "the consumer did not reach the end of the topic within 90 s")
    skipped_count, loss_count = len(set(expected) - set(read_lines("consumer.log", "record"))), len(read_lines("consumer.log", "lost"))
    expect(not skipped_count, f"the consumer skipped {skipped_count} of {RECORD_COUNT} records and read later ones; lost assignments: {loss_count}")
    return f"the consumer got all {RECORD_COUNT} records; lost assignments: {loss_count}"


run_case(check_consumer_gets_every_record)
