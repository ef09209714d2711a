#!/usr/bin/env -S python3 -B
"""Steps: kcat uploads with acks=0, socket.timeout.ms=5000 and a metadata refresh every 2 s over a link of 40 Mbit/s.
Metadata waits behind the upload, which protects its records, so that timeout can expire.
Expected: kcat then fails, instead of reporting success. With the documented request.timeout.ms=5000, every line is stored once and in order.
With CONTROL=1, socket.timeout.ms has its default."""
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, run_case, start_process
from lib_kafka import create_cluster, create_topic, read_topic
from lib_kafka_link import limit_kafka_bandwidth

LINE_COUNT = 100_000


def upload_lines(cluster, topic, *flags):
    """Return kcat's exit code, the numbers of the stored lines, and a summary."""
    create_topic(cluster, topic, 1)
    end_offset = cluster.find_leader().get_status()["end_offset"] + LINE_COUNT
    flags += ("-X", "acks=0", "-X", "topic.metadata.refresh.interval.ms=2000", "-X", f"socket.timeout.ms={60000 if IS_CONTROL else 5000}")
    exit_code = start_process(f"{topic}.log", "kcat", "-b", cluster.gateways[0].kafka_address, "-P", "-t", topic, "-l", "scans.txt", *flags).wait(90)
    poll_until(lambda: cluster.find_leader().get_status()["end_offset"] >= end_offset, 5)
    stored = [int(line[:8]) for line in read_topic(cluster, topic)]
    return exit_code, stored, (f"kcat exited with {exit_code}, {len(set(stored))} of {LINE_COUNT} lines are stored, {len(stored) - len(set(stored))} twice; "
                               f"kcat printed {Path(f'{topic}.log').read_text()[-300:]!r}")


def check_upload():
    limit_kafka_bandwidth()
    cluster = create_cluster(gateway_count=1).start_until_ready()
    Path("scans.txt").write_text("".join(f"{index:08d}{'x' * 1000}\n" for index in range(LINE_COUNT)))
    _, stored, summary = upload_lines(cluster, "documented", "-X", "request.timeout.ms=5000")
    expect(stored == list(range(LINE_COUNT)), f"with request.timeout.ms=5000, {summary}")
    exit_code, stored, summary = upload_lines(cluster, "default")
    expect(stored == list(range(LINE_COUNT)) or exit_code != 0, summary)
    return summary


run_case(check_upload)
