#!/usr/bin/env -S python3 -B
"""Steps: a trim removes the last batch of an idle librdkafka producer, and the voters restart, which frees its request ID. The producer's gateway
is killed while the next batch is in its socket, so the producer retries that at another one.
Expected: that record and the next are acknowledged, and stored once. With CONTROL=1 the log is not trimmed."""
import signal
import subprocess

from harness import (IS_CONTROL, KAFKA_PORT, are_ready, expect, poll_until, require, run_case, run_required, signal_members, start_members, start_process,
                     stop_members, wait_until)
from lib_group import CONFLUENT_PYTHON
from lib_kafka import create_cluster, create_topic, find_client_id, read_lines, read_topic
from lib_trim import trim_log

# Arguments: BROKERS CLIENT_ID. Each line of the input is a record's value. A fatal error ends the process.
PRODUCER = """
import sys
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "client.id": sys.argv[2], "enable.idempotence": True})
for value in map(str.strip, sys.stdin):
    errors = []
    producer.produce("scans", value=value, on_delivery=lambda error, _: errors.append(error))
    producer.flush()
    print("result", value, errors[0] or "acknowledged", flush=True)
"""


def count_unread_bytes(gateway):
    return sum(int(line.split()[1]) for line in run_required("ss", "-Htn", "src", gateway.ip, "sport", KAFKA_PORT).splitlines())


def check_producer_continues():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    create_topic(cluster, "scans", 1)
    killed, brokers = cluster.gateways[0], ",".join(gateway.kafka_address for gateway in cluster.gateways)
    with open("producer.errors", "w") as error_file:
        producer = start_process("producer.log", CONFLUENT_PYTHON, "-c", PRODUCER, brokers, find_client_id(killed),
                                 stdin=subprocess.PIPE, stderr=error_file, text=True, bufsize=1)

    def is_acknowledged(value):
        poll_until(lambda: read_lines("producer.log", f"result {value} ") or producer.poll() is not None, 120)
        return read_lines("producer.log", f"result {value} ") == ["acknowledged"]

    print("first", file=producer.stdin)
    require(is_acknowledged("first"), "the first record was not acknowledged")
    start_offset = max(killed.append_events("later", 2))
    if not IS_CONTROL:
        trim_log(cluster, start_offset)
    stop_members(cluster.voters)
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.members), "all members to be ready")
    signal_members([killed], signal.SIGSTOP)
    print("second", file=producer.stdin)
    poll_until(lambda: count_unread_bytes(killed) > 0, 5)
    stop_members([killed])
    expect(is_acknowledged("second"), f"the retried record was not acknowledged: {read_lines('producer.errors', '%0|')[:1]}")
    print("third", file=producer.stdin)
    expect(is_acknowledged("third"), "the next record was not acknowledged")
    stored = read_topic(cluster, "scans")
    expect(stored == ["first"] * IS_CONTROL + ["second", "third"], f"the log has {stored}")
    return f"the log has {stored}"


run_case(check_producer_continues)
