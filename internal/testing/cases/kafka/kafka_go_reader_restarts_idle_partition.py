#!/usr/bin/env -S python3 -B
"""Steps: a segmentio/kafka-go group consumer reads the 120 records of `payments` (12 partitions). Another topic then gets 140,000 events, so
that those partitions are idle. No fault occurs. Each Fetch of version 10 is now answered with a batch without records, after which kafka-go
sets its offset to 1 unless its own deadline has just passed. MAX_WAIT sets the reader's MaxWait (default 500ms; kafka-go's own is 10s).
Expected: the consumer's position never moves backward, and it gets each record once.
With CONTROL=1, the other topic gets 1,000 events."""
import os
import time

from harness import IS_CONTROL, expect, run_case, start_process, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, read_lines


def check_records_arrive_once():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 12)
    append_lines(cluster, "payments", (f"payment-{index}" for index in range(120)))
    start_process("reader.log", "bin/kafka_go_reader", cluster.gateways[0].kafka_address, "payments", "billing", os.environ.get("MAX_WAIT", "500ms"))
    wait_until(lambda: len(read_lines("reader.log", "record")) == 120, "the consumer to read 120 records")
    append_lines(cluster, "scans", ["scan"] * (1000 if IS_CONTROL else 140000))
    time.sleep(45)
    record_count = len(read_lines("reader.log", "record"))
    expect(record_count == 120, f"the consumer got {record_count} records of a topic that has 120, within 45 s and without a rebalance")
    return "the consumer got each of the 120 records once"


run_case(check_records_arrive_once, go_programs=["kafka_go_reader"])
