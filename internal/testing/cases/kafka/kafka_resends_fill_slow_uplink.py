#!/usr/bin/env -S python3 -B
"""Steps: kcat uploads 3 MB with its default settings. The gateway's link to the voters has 2 Mbit/s, so it needs 12 s for the batches in flight.
Expected: kcat finishes within 40 s. If the batches timed out after 5 s, each resend would wait behind the earlier copies.
Control: kcat has at most two batches of 100 kB in flight."""
import base64
import os
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, run_case, start_process
from lib_kafka import create_cluster, create_topic, read_topic
from lib_open_load import limit_uplinks

LINE_COUNT = 3000


def check_upload_finishes():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "scans", 1)
    Path("scans.txt").write_text("".join(f"{base64.b64encode(os.urandom(750)).decode()}\n" for _ in range(LINE_COUNT)))
    limit_uplinks(cluster.gateways, 2)
    flags = ["-X", "batch.size=100000", "-X", "max.in.flight=2"] if IS_CONTROL else []
    producer = start_process("kcat.log", "kcat", "-b", cluster.gateways[0].kafka_address, "-P", "-t", "scans", "-l", "scans.txt", *flags)
    poll_until(lambda: producer.poll() is not None, 40)
    summary = f"kcat's exit code is {producer.poll()}, and {len(set(read_topic(cluster, 'scans')))} of {LINE_COUNT} lines are stored"
    expect(producer.poll() == 0, summary)
    return summary


run_case(check_upload_finishes)
