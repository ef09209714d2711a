#!/usr/bin/env -S python3 -B
"""Steps: with no fault, kcat uploads a file of 80 MB with `acks=0`, through a gateway of the recommended 128 MiB. Such a producer is limited only by TCP. The gateway
reads up to 32 requests ahead on each connection, refuses a batch as overloaded instead of reading more slowly, and closes the connection with the later batches unread.
With PRODUCER_COUNT=4 GATEWAY_FLAGS="", the gateways have no memory limit, and four uploads run at once.
Expected: with `acks=0` only the answer is omitted, so every line is stored, as with a healthy Kafka broker.
With CONTROL=1, the producers have `acks=1`."""
import os
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, run_case, start_process
from lib_kafka import create_cluster, create_topic, read_topic

PRODUCER_COUNT, LINE_COUNT = int(os.environ.get("PRODUCER_COUNT", 1)), 200_000


def check_all_lines_are_stored():
    cluster = create_cluster(gateway_count=2)
    for gateway in cluster.gateways:
        gateway.flags += os.environ.get("GATEWAY_FLAGS", "--memory-limit 128MiB").split()
    cluster.start_until_ready()
    Path("scans.txt").write_text("".join(f"{index:08d}{os.urandom(196).hex()}\n" for index in range(LINE_COUNT)))
    topics = [f"scans-{number}" for number in range(PRODUCER_COUNT)]
    for topic in topics:
        create_topic(cluster, topic, 1)
    servers = ",".join(gateway.kafka_address for gateway in cluster.gateways)
    producers = [start_process(f"{topic}.log", "kcat", "-b", servers, "-P", "-t", topic, "-l", "scans.txt", "-E", "-X", f"acks={int(IS_CONTROL)}")
                 for topic in topics]
    exit_codes = [producer.wait(90) for producer in producers]
    poll_until(lambda: cluster.find_leader().get_status()["end_offset"] >= PRODUCER_COUNT * LINE_COUNT, 60)
    results = [(exit_code, len(set(read_topic(cluster, topic)))) for topic, exit_code in zip(topics, exit_codes)]
    expect(all(result == (0, LINE_COUNT) for result in results), f"kcat's exit codes and the stored counts of {LINE_COUNT} lines are {results}")
    return "every line is stored"


run_case(check_all_lines_are_stored)
