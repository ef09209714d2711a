#!/usr/bin/env -S python3 -B
"""Steps: a librdkafka group that never commits subscribes to an empty topic, and its consumer is paused within its session. The topic gets 5 records, and a retention is set.
The consumer resumes, an admin names the group in one trim, and a second group with a random ID starts, which never commits either. The topic gets more records.
Expected (docs/trim.md, Cursors): the retention stops at the first group, which reads all 5 records. After the one trim, neither group stops it.
With CONTROL=1 the consumer is not paused."""
from harness import IS_CONTROL, expect, list_warnings, poll_until, run_case, wait_until
from lib_group import get_assigned_count, start_consumer
from lib_kafka import append_lines, run_cli
from lib_uncommitted_group import RECORD_COUNT, SETTINGS, check_paused_group_reads_all, get_start_offset


def check_group_loses_nothing():
    cluster = check_paused_group_reads_all("billing", is_paused=not IS_CONTROL)
    gateway = cluster.gateways[0]
    run_cli(cluster, "trim", "--before", RECORD_COUNT, "--pass-cursor", "billing")
    start_consumer("monitor", gateway.kafka_address, *SETTINGS, "group.id=monitor-5b2c90d1")
    wait_until(lambda: get_assigned_count("monitor"), "the assignment of the group with a random ID")
    for end_offset in (2 * RECORD_COUNT, 3 * RECORD_COUNT):
        append_lines(cluster, "scans", range(RECORD_COUNT))
        expect(poll_until(lambda: get_start_offset(gateway) == end_offset, 40), f"the retention stops at offset {get_start_offset(gateway)}: {list_warnings(cluster.voters)}")
    return "the group read all records, and stopped the retention only until it was named"


run_case(check_group_loses_nothing)
