#!/usr/bin/env -S python3 -B
"""Steps: an idempotent Kafka producer (kafka-python, from the interpreter in KAFKA_PYTHON) sends one record, and is then idle while other
producers move that record out of the voters' local window. Leadership moves once. The archive goes down, and the producer then sends a new record.
Expected: while the archive is down, "appends continue until the disks are full"; only reads of removed events and repeats of
their request IDs fail. CONTROL=1 leaves the archive available."""
import os
import subprocess
import sys

from harness import IS_CONTROL, expect, require, run_case, start_process
from lib_operator import append_until_removed, start_cluster_with_gateways

PRODUCER = """
import sys
from kafka import KafkaProducer
producer = KafkaProducer(bootstrap_servers=sys.argv[1], enable_idempotence=True)
for line in sys.stdin:
    try:
        print("stored", producer.send("events", line.strip().encode()).get(30).offset, flush=True)
    except Exception as error:
        print("failed", repr(error), flush=True)
"""


def send_record(producer, value):
    print(value, file=producer.stdin, flush=True)
    return producer.stdout.readline().strip()


def check_idle_producer_appends():
    cluster, gateways = start_cluster_with_gateways()
    producer = start_process("producer.log", os.environ.get("KAFKA_PYTHON", sys.executable), "-c", PRODUCER, gateways[0].kafka_address,
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require(send_record(producer, "friday").startswith("stored"), "the first record failed; KAFKA_PYTHON must have kafka-python")
    append_until_removed(cluster, gateways[0])
    cluster.transfer_leadership()
    if not IS_CONTROL:
        os.rename("archive", "archive-unmounted")
    require(gateways[0].try_append(5), "an HTTP append failed")
    result = send_record(producer, "monday")
    expect(result.startswith("stored"), f"HTTP appends succeed, but the Kafka producer's new record got: {result}")
    return "the producer's new record was stored"


run_case(check_idle_producer_appends)
