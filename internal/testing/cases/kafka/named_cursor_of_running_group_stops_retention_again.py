#!/usr/bin/env -S python3 -B
"""Steps: a running librdkafka group never commits, and stops the retention. The status names the cursor billing@scans:0 and advises `trim --pass-cursor`.
An admin passes that name, and the topic gets more records.
Expected (docs/trim.md, Cursors): "name the cursor or the group"; once named, it stops no further trim. With CONTROL=1 the admin names the group."""
from harness import IS_CONTROL, expect, list_warnings, poll_until, run_case, wait_until
from lib_group import get_assigned_count, start_consumer
from lib_kafka import append_lines, create_cluster, create_topic, run_cli

RECORD_COUNT = 5
CURSOR_NAME = "billing@scans:0"


def check_retention_continues():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "scans", 1)
    start_consumer("consumer", gateway.kafka_address, "enable.auto.commit=false")
    wait_until(lambda: get_assigned_count("consumer"), "the group's assignment")
    append_lines(cluster, "scans", range(RECORD_COUNT))
    run_cli(cluster, "config", "set", "retention", "2s")
    wait_until(lambda: CURSOR_NAME in str(list_warnings(cluster.voters)), "the status to name the cursor")
    run_cli(cluster, "trim", "--before", RECORD_COUNT, "--pass-cursor", "billing" if IS_CONTROL else CURSOR_NAME)
    append_lines(cluster, "scans", range(RECORD_COUNT))

    def get_start_offset():
        return gateway.get_status().get("start_offset", 0)

    expect(poll_until(lambda: get_start_offset() == 2 * RECORD_COUNT, 20), f"the retention stops at offset {get_start_offset()}: {list_warnings(cluster.voters)}")
    return "the retention continued after the one trim"


run_case(check_retention_continues)
