#!/usr/bin/env -S python3 -B
"""Steps: a librdkafka group whose ID has a word of 8 random hexadecimal digits runs without commits. Its topic gets 5 records, and a retention is set.
Expected (docs/trim.md, Cursors): "an ID with a word of 8 or more hexadecimal digits that changes between letters and numerals at least twice" does not stop the retention.
With CONTROL=1 the ID is monitor-5b2c90d1."""
from harness import IS_CONTROL, expect, list_warnings, run_case, wait_until
from lib_group import get_assigned_count, start_consumer
from lib_kafka import append_lines, create_cluster, create_topic, run_cli
from lib_uncommitted_group import RECORD_COUNT, SETTINGS, get_start_offset

GROUPS = ["monitor-5b2c90d1"] if IS_CONTROL else ["cache_5b2c90d1_reader"]


def check_retention_continues():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "scans", 1)
    for group in GROUPS:
        start_consumer(group, gateway.kafka_address, *SETTINGS, f"group.id={group}")
    wait_until(lambda: all(map(get_assigned_count, GROUPS)), "the groups' assignments")
    append_lines(cluster, "scans", range(RECORD_COUNT))
    run_cli(cluster, "config", "set", "retention", "2s")
    wait_until(lambda: get_start_offset(gateway) or "@scans:0" in str(list_warnings(cluster.voters)), "the retention to trim, or to name a group")
    expect(get_start_offset(gateway), f"the log starts at offset 0: {list_warnings(cluster.voters)}")
    return "the retention has trimmed the log"


run_case(check_retention_continues)
