#!/usr/bin/env -S python3 -B
"""Steps: the topic `payments` has 10 records, which 5 events of another topic follow. An operator makes the group `billing` skip them, with
`quorlog cursors set billing@payments:0 end`. The group then runs with sarama and `Offsets.Initial = OffsetOldest`. OffsetFetch returns the cursor as it is,
which is above the partition's latest offset, so sarama silently starts at the earliest one.
Expected: the group resumes from its committed offset, and reads none of the 10 records.
With CONTROL=1, no other event follows the records."""
from harness import IS_CONTROL, expect, require, run_case, run_required
from lib_kafka import append_lines, create_cluster, create_topic, run_cli


def check_group_resumes_from_cursor():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", (f"payment-{index}" for index in range(10)))
    if not IS_CONTROL:
        append_lines(cluster, "scans", ["scan"] * 5)
    run_cli(cluster, "cursors", "set", "billing@payments:0", "end")

    lines = run_required("bin/sarama_group", cluster.gateways[0].kafka_address, "billing", "payments", "oldest", "5s").splitlines()
    require(any(line.startswith("claim") for line in lines), "the consumer got no partition")
    record_count = sum(line.startswith("record") for line in lines)
    expect(record_count == 0, f"the group read {record_count} records that precede its cursor, without an error")
    return "the group read no record before its cursor"


run_case(check_group_resumes_from_cursor, go_programs=["sarama_group"])
