#!/usr/bin/env -S python3 -B
"""Steps: an idempotent sarama producer with the default retries sends 20,000 compressed records with request IDs, and runs only a tenth of the time.
Its connection breaks three times. It may still be compressing a request for the broken connection after its backoff of 100 ms, and then closes the new one.
No broker sees the attempts that fail that way, so sarama can use up its retries.
Expected: the log has no record twice, and lacks only as many as sarama reports as failed. With CONTROL=1, the backoff is 3 s and none may fail."""
import re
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
    failure = re.search(r"Failed to deliver (\d+) messages", output := Path("producer.log").read_text())
    expect(producer.returncode == 0 or failure and not IS_CONTROL, f"the producer failed: {get_last_line(output)}")
    failed_count = int(failure[1]) if failure else 0
    stored = read_topic(cluster, "payments")
    expect(len(stored) == len(set(stored)) >= RECORD_COUNT - failed_count,
           f"the log has {len(stored)} events with {len(set(stored))} of {RECORD_COUNT} records, and {failed_count} have failed")
    return f"the log has {len(stored)} of {RECORD_COUNT} records once, and sarama reports {failed_count} as failed"


run_case(check_producer_succeeds, go_programs=["sarama_request_ids"])
