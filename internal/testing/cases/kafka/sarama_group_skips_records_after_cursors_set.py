#!/usr/bin/env -S python3 -B
"""Steps: the log has 5 events when the topic `payments` is created and gets 10 records. An operator starts the group `billing` at a time before
those records, with `quorlog cursors set billing@payments:0 TIME`. The group then runs with sarama's defaults. OffsetFetch returns the cursor
as it is, which is below the partition's earliest offset, so sarama silently starts at the latest one.
Expected: the group resumes from its committed offset, and reads all 10 records.
With CONTROL=1, TIME is between the creation of the topic and its first record."""
import time
from datetime import datetime, timezone

from harness import IS_CONTROL, expect, require, run_case, run_required
from lib_kafka import append_lines, create_cluster, create_topic, run_cli


def get_time():
    time.sleep(0.2)
    now = datetime.now(timezone.utc).isoformat()
    time.sleep(0.2)
    return now


def check_group_resumes_from_cursor():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    time_before_topic = get_time()
    append_lines(cluster, "scans", ["scan"] * 5)
    create_topic(cluster, "payments", 1)
    time_after_topic = get_time()
    append_lines(cluster, "payments", (f"payment-{index}" for index in range(10)))
    run_cli(cluster, "cursors", "set", "billing@payments:0", time_after_topic if IS_CONTROL else time_before_topic)

    lines = run_required("bin/sarama_group", cluster.gateways[0].kafka_address, "billing", "payments", "newest", "5s").splitlines()
    require(any(line.startswith("claim") for line in lines), "the consumer got no partition")
    record_count = sum(line.startswith("record") for line in lines)
    expect(record_count == 10, f"the group read {record_count} of the 10 records that follow its cursor, without an error")
    return "the group read all 10 records"


run_case(check_group_resumes_from_cursor, go_programs=["sarama_group"])
