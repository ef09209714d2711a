#!/usr/bin/env -S python3 -B
"""Steps: kcat uploads 3 MB with `acks=0` and exits. The gateway's link to the voters has 2 Mbit/s, so some batches take longer than their timeout to reach the leader.
Expected: every line is stored once and in order, as with v0.3.0.
Control: the link has 8 Mbit/s."""
import base64
import os
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, run_case, run_required
from lib_kafka import create_cluster, create_topic, read_topic
from lib_open_load import limit_uplinks

LINE_COUNT = 3000


def check_all_lines_are_stored():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "scans", 1)
    lines = [base64.b64encode(os.urandom(750)).decode() for _ in range(LINE_COUNT)]
    Path("scans.txt").write_text("".join(f"{line}\n" for line in lines))
    limit_uplinks(cluster.gateways, 8 if IS_CONTROL else 2)
    run_required("kcat", "-b", cluster.gateways[0].kafka_address, "-P", "-t", "scans", "-l", "scans.txt", "-X", "acks=0")
    poll_until(lambda: cluster.find_leader().get_status().get("end_offset", 0) >= LINE_COUNT, 70, 0.5)  # The gateway retries for a minute.
    stored = read_topic(cluster, "scans")
    expect(stored == lines, f"kcat exited with 0, and {len(stored)} of {LINE_COUNT} lines are stored")
    return "every line is stored"


run_case(check_all_lines_are_stored)
