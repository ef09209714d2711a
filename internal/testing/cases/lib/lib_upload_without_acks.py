"""Uploads files with kcat and `acks=0`, while it loads metadata every 20 ms."""
import os
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, start_process
from lib_kafka import create_cluster, create_topic, read_topic

PRODUCER_COUNT, LINE_COUNT = 3, 100_000


def upload_lines(*producer_flags):
    """Return the gateway, and each kcat's exit code with the number of its lines that are stored."""
    cluster = create_cluster(gateway_count=1).start_until_ready()
    Path("scans.txt").write_text("".join(f"{index:08d}{os.urandom(196).hex()}\n" for index in range(LINE_COUNT)))
    topics = [f"scans-{number}" for number in range(PRODUCER_COUNT)]
    for topic in topics:
        create_topic(cluster, topic, 1)
    flags = ["-X", "acks=0", "-X", f"topic.metadata.refresh.interval.ms={300_000 if IS_CONTROL else 20}", *producer_flags]
    producers = [start_process(f"{topic}.log", "kcat", "-b", cluster.gateways[0].kafka_address, "-P", "-t", topic, "-l", "scans.txt", *flags) for topic in topics]
    exit_codes = [producer.wait(90) for producer in producers]
    poll_until(lambda: cluster.find_leader().get_status()["end_offset"] >= PRODUCER_COUNT * LINE_COUNT, 7)
    return cluster.gateways[0], [(exit_code, len(set(read_topic(cluster, topic)))) for topic, exit_code in zip(topics, exit_codes)]


def check_all_lines_are_stored():
    _, results = upload_lines()
    expect(all(result == (0, LINE_COUNT) for result in results), f"kcat's exit codes and the stored counts of {LINE_COUNT} lines are {results}")
    return "every line is stored"


def count_broken_connections(gateway):
    prefix = "quorlog_kafka_unacknowledged_breaks_total "
    return next(int(line[len(prefix):]) for line in gateway.send_request("/metrics")[1].decode().splitlines() if line.startswith(prefix))
