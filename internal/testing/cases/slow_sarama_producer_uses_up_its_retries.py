#!/usr/bin/env -S python3 -B
"""Steps: an idempotent sarama producer with the default retries sends 20,000 compressed records with request IDs, and runs only a tenth of the time.
Its connection breaks three times. It may still be compressing a request for the broken connection after its backoff of 100 ms, and then closes the new one.
Expected: the log has each record once. With CONTROL=1, the backoff is 3 s."""
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, expect, get_last_line, require, run_case, start_process
from lib_kafka import KafkaProxy, create_cluster, create_topic, read_topic

RECORD_COUNT, BREAK_COUNT = 20_000, 3


def check_producer_succeeds():
    cluster = create_cluster(gateway_count=1)
    proxy = KafkaProxy(cluster.gateways[0])
    cluster.start_until_ready()
    create_topic(cluster, "payments", 12)
    proxy.responses_to_drop, deadline = BREAK_COUNT, time.monotonic() + 120
    producer = start_process("producer.log", "bin/sarama_request_ids", proxy.kafka_address, RECORD_COUNT, "3s" if IS_CONTROL else "100ms")
    while producer.poll() is None:
        expect(time.monotonic() < deadline, "the producer did not finish within 120 s")
        for signal_number, seconds in ((signal.SIGSTOP, 0.045), (signal.SIGCONT, 0.005)):
            producer.send_signal(signal_number)
            time.sleep(seconds)
    require(proxy.dropped_count == BREAK_COUNT, f"the connection broke {proxy.dropped_count} times")
    expect(producer.returncode == 0, f"the producer failed: {get_last_line(Path('producer.log').read_text())}")
    stored = read_topic(cluster, "payments")
    expect(len(stored) == len(set(stored)) == RECORD_COUNT, f"the log has {len(stored)} events with {len(set(stored))} of {RECORD_COUNT} records")
    return f"the log has each of {RECORD_COUNT} records once"


run_case(check_producer_succeeds, go_programs=["sarama_request_ids"])
