#!/usr/bin/env -S python3 -B
"""Steps: an idempotent librdkafka producer stores a record under the request ID invoice-9. It then sends another value under that ID, and a
second batch with a new ID, while three voters are paused for 0.5 s. The gateway gets SIGTERM in that time. It can no longer compare the first
batch with the stored record, answers it with a retriable error, and acknowledges the second. librdkafka takes that for an acknowledgement of both.
CONFLUENT_PYTHON names an interpreter that has confluent-kafka; the default is python3.
Expected: the other value is not stored, so the producer must not report it as delivered.
With CONTROL=1, the gateway gets no signal."""
import os
import signal
import subprocess
import time

from harness import IS_CONTROL, expect, require, run_case, signal_members, start_process, wait_until
from lib_kafka import create_cluster, create_topic, find_client_id, read_lines, read_topic

PRODUCER = """
import sys, threading
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "client.id": sys.argv[2], "enable.idempotence": True, "linger.ms": 0})

def poll_forever():
    while True:
        producer.poll(0.05)

threading.Thread(target=poll_forever, daemon=True).start()
for line in sys.stdin:
    request_id, value = line.split()
    producer.produce("payments", value, headers=[("quorlog-request-id", request_id)],
                     on_delivery=lambda error, message: print("report", message.value().decode(), error.name() if error else "delivered", flush=True))
"""


def get_reports():
    return dict(line.split() for line in read_lines("producer.log", "report"))


def check_conflict_is_reported():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    gateway, leader = cluster.gateways[0], cluster.find_leader()
    create_topic(cluster, "payments", 1)
    time.sleep(2)
    producer = start_process("producer.log", os.environ.get("CONFLUENT_PYTHON") or "python3", "-c", PRODUCER, gateway.kafka_address,
                             find_client_id(gateway), stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def send_record(request_id, value):
        print(request_id, value, file=producer.stdin, flush=True)
        time.sleep(0.1)

    send_record("invoice-9", "100-EUR")
    wait_until(get_reports, "the first delivery report")
    paused = [voter for voter in cluster.voters if voter is not leader][:3]
    signal_members(paused, signal.SIGSTOP)
    send_record("invoice-8", "50-EUR")
    send_record("invoice-9", "900-EUR")
    send_record("invoice-10", "70-EUR")
    if not IS_CONTROL:
        signal_members([gateway], signal.SIGTERM)
    time.sleep(0.2)
    signal_members(paused, signal.SIGCONT)

    wait_until(lambda: len(get_reports()) == 4, "four delivery reports")
    stored = read_topic(cluster, "payments")
    require("900-EUR" not in stored, "the conflicting record is stored")
    expect(get_reports()["900-EUR"] != "delivered", f"the producer reported {get_reports()}, and the log has {stored}")
    return f"the conflicting record got {get_reports()['900-EUR']}"


run_case(check_conflict_is_reported)
