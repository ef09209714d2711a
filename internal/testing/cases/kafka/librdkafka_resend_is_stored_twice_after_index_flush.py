#!/usr/bin/env -S python3 -B
"""Steps: an idempotent librdkafka producer sends a record, and the response is lost. During the backoff of that retry, the producer gets a version conflict in another topic,
takes a new epoch, and pauses. The voter flushes its request ID index and restarts. The producer then resumes, and resends the record.
Expected: that record is stored once.
With CONTROL=1, the index is not flushed."""
import signal
import subprocess

from harness import IS_CONTROL, expect, require, run_case, start_process, wait_until
from lib_flushed_index import create_single_voter_cluster, flush_index, restart_voter
from lib_group import CONFLUENT_PYTHON
from lib_kafka import KafkaProxy, create_topic, read_lines, read_topic, run_cli
from lib_known import wait_until_paused

PRODUCER = """
import os, signal, sys
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "enable.idempotence": True, "retry.backoff.ms": 12_000, "retry.backoff.max.ms": 12_000, "log_level": 0})
def report_result(error, message):
    print(message.value().decode(), error.name() if error else "acknowledged", flush=True)
    if message.value() == b"update":
        os.kill(os.getpid(), signal.SIGSTOP)
def send_record(topic, value, headers=None):
    producer.produce(topic, key="account-1", value=value, headers=headers, on_delivery=report_result)
send_record("accounts", "first", {"quorlog-request-id": "first", "quorlog-expected-version": "0"})
send_record("scans", "earlier")
producer.flush()
sys.stdin.readline()
send_record("scans", "scan")
sys.stdin.readline()
send_record("accounts", "update", {"quorlog-request-id": "update", "quorlog-expected-version": "0"})
producer.flush()
"""


def check_record_is_stored_once():
    cluster = create_single_voter_cluster()
    proxy = KafkaProxy(cluster.gateways[0])
    create_topic(cluster.start_until_ready(), "scans", 1)
    run_cli(cluster, "topics", "create", "accounts", "--partitions", 1, "--versioned")
    producer = start_process("producer.log", CONFLUENT_PYTHON, "-c", PRODUCER, proxy.kafka_address, stdin=subprocess.PIPE, text=True, bufsize=1)
    wait_until(lambda: read_lines("producer.log", "first") and read_lines("producer.log", "earlier"), "the first results")
    proxy.responses_to_drop = 1
    print(file=producer.stdin)
    wait_until(lambda: proxy.dropped_count, "the response to be dropped")
    print(file=producer.stdin)
    wait_until(lambda: read_lines("producer.log", "update"), "the version conflict")
    wait_until_paused(producer)
    require(not read_lines("producer.log", "scan"), "the retry preceded the version conflict")
    if not IS_CONTROL:
        flush_index(cluster)
    restart_voter(cluster)
    producer.send_signal(signal.SIGCONT)
    require(producer.wait(120) == 0, "the producer failed")
    stored = read_topic(cluster, "scans")
    summary = f"the record got {read_lines('producer.log', 'scan')[0]}, and its topic has {stored}"
    expect(stored.count("scan") == 1, summary)
    return summary


run_case(check_record_is_stored_once)
