#!/usr/bin/env -S python3 -B
"""Steps: with no fault, segmentio/kafka-go's documented consumer group example gets a partition with 10 records, and its generation ends before it has
read one. The example commits its last offset plus 1, which is FirstOffset + 1 = -1. The consumer then runs again.
Expected: as with Kafka, -1 leaves the group without an offset, and it reads the 10 records.
With CONTROL=1, the first generation lasts until it has read the records."""
from harness import IS_CONTROL, expect, run_case, run_required
from lib_kafka import append_lines, create_cluster, create_topic


def check_group_reads_all_records():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", (f"payment-{index}" for index in range(10)))
    broker = cluster.gateways[0].kafka_address
    lines = run_required("bin/kafka_go_group", broker, "2s", "5s" if IS_CONTROL else "1s").splitlines()
    lines += run_required("bin/kafka_go_group", broker, "0s", "4s").splitlines()
    records = {line for line in lines if line.startswith("record ")}
    expect(len(records) == 10, f"two runs of the group read {len(records)} of 10 records; their output is {lines}")
    return "the group read all 10 records"


run_case(check_group_reads_all_records, go_programs=["kafka_go_group"])
