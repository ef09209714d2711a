#!/usr/bin/env -S python3 -B
"""Steps: kcat uploads with acks=0, socket.timeout.ms=5000 and a metadata refresh every 2 s over a link of 40 Mbit/s.
Expected: every line is stored once and in order. With CONTROL=1, socket.timeout.ms has its default."""
import os
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, run_case, start_process
from lib_kafka import create_cluster, create_topic, read_topic
from lib_kafka_link import limit_kafka_bandwidth

LINE_COUNT = 100_000


def check_upload():
    limit_kafka_bandwidth()
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "scans", 1)
    Path("scans.txt").write_text("".join(f"{index:08d}{'x' * 1000}\n" for index in range(LINE_COUNT)))
    flags = ["-X", "acks=0", "-X", "topic.metadata.refresh.interval.ms=2000", "-X", f"socket.timeout.ms={60000 if IS_CONTROL else 5000}"]
    exit_code = start_process("kcat.log", "kcat", "-b", cluster.gateways[0].kafka_address, "-P", "-t", "scans", "-l", "scans.txt", *flags).wait(90)
    poll_until(lambda: cluster.find_leader().get_status()["end_offset"] >= LINE_COUNT, 5)
    stored = [int(line[:8]) for line in read_topic(cluster, "scans")]
    summary = f"kcat exited with {exit_code}, {len(set(stored))} of {LINE_COUNT} lines are stored, {len(stored) - len(set(stored))} twice; kcat printed {Path('kcat.log').read_text()[-500:]!r}"
    expect(stored == list(range(LINE_COUNT)), summary)
    return summary


run_case(check_upload)
