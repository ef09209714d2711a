#!/usr/bin/env -S python3 -B
"""Steps: a librdkafka group that never commits subscribes to an empty topic, and its consumer is paused within its session. The topic gets 5 records, and a retention is set.
The consumer resumes, an admin names the group in one trim, and a second group with a random ID starts, which never commits either. The topic gets more records.
Expected (docs/trim.md, Cursors): the retention stops at the first group, which reads all 5 records. After the one trim, neither group stops it.
With CONTROL=1 the consumer is not paused."""
import signal

from harness import IS_CONTROL, expect, list_warnings, poll_until, run_case, wait_until
from lib_group import get_assigned_count, read_records, start_consumer
from lib_kafka import append_lines, create_cluster, create_topic, run_cli

RECORD_COUNT = 5


def check_group_loses_nothing():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "scans", 1)
    settings = ["enable.auto.commit=false", "session.timeout.ms=120000"]
    consumer = start_consumer("consumer", gateway.kafka_address, *settings)
    wait_until(lambda: get_assigned_count("consumer"), "the group's assignment")
    if not IS_CONTROL:
        consumer.send_signal(signal.SIGSTOP)
    append_lines(cluster, "scans", range(RECORD_COUNT))
    run_cli(cluster, "config", "set", "retention", "2s")

    def get_start_offset():
        return gateway.get_status().get("start_offset", 0)

    wait_until(lambda: get_start_offset() or "billing@scans:0" in str(list_warnings(cluster.voters)), "the retention to trim, or to name the group")
    consumer.send_signal(signal.SIGCONT)
    expect(poll_until(lambda: len(read_records("consumer")) == RECORD_COUNT, 20), f"the log starts at offset {get_start_offset()}, and the group read {read_records('consumer')}")
    run_cli(cluster, "trim", "--before", RECORD_COUNT, "--pass-cursor", "billing")
    start_consumer("monitor", gateway.kafka_address, *settings, "group.id=monitor-5b2c90d1")
    wait_until(lambda: get_assigned_count("monitor"), "the assignment of the group with a random ID")
    for end_offset in (2 * RECORD_COUNT, 3 * RECORD_COUNT):
        append_lines(cluster, "scans", range(RECORD_COUNT))
        expect(poll_until(lambda: get_start_offset() == end_offset, 40), f"the retention stops at offset {get_start_offset()}: {list_warnings(cluster.voters)}")
    return "the group read all records, and stopped the retention only until it was named"


run_case(check_group_loses_nothing)
