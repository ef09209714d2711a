#!/usr/bin/env -S python3 -B
"""Steps: a trim names the stopped group `billing`, which has an offset. The group later commits again, and its cursor is then deleted to replay the topic.
Its new librdkafka consumer subscribes, and is paused within its session. The topic gets 5 records, and a second trim names nobody.
Expected (docs/trim.md, Cursors): a pass ends when the cursor is saved again, and a running group without an offset stops a trim.
With CONTROL=1 the first trim needs no name, because the group has read everything."""
import json
import signal

from harness import IS_CONTROL, expect, poll_until, run_case, wait_until
from lib_group import get_assigned_count, read_records, start_consumer
from lib_kafka import append_lines, create_cluster, create_topic, run_cli

RECORD_COUNT = 5
CURSOR_NAME = "billing@scans:0"


def check_group_loses_nothing():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "scans", 1)
    append_lines(cluster, "scans", range(RECORD_COUNT))
    run_cli(cluster, "cursors", "set", CURSOR_NAME, RECORD_COUNT if IS_CONTROL else 2)
    run_cli(cluster, "trim", "--before", RECORD_COUNT, *([] if IS_CONTROL else ["--pass-cursor", "billing"]))
    run_cli(cluster, "cursors", "set", CURSOR_NAME, "end")
    run_cli(cluster, "cursors", "delete", CURSOR_NAME)
    consumer = start_consumer("consumer", cluster.gateways[0].kafka_address, "session.timeout.ms=120000")
    wait_until(lambda: get_assigned_count("consumer"), "the group's assignment")
    consumer.send_signal(signal.SIGSTOP)
    append_lines(cluster, "scans", range(RECORD_COUNT))
    result = json.loads(cluster.find_leader().send_request("/v1/trim", json.dumps({"before_offset": 2 * RECORD_COUNT}))[1])
    consumer.send_signal(signal.SIGCONT)
    poll_until(lambda: len(read_records("consumer")) == RECORD_COUNT, 10)
    summary = f"the trim without names returned {result}, and the group read {len(read_records('consumer'))} of {RECORD_COUNT} records"
    expect(result["start_offset"] == RECORD_COUNT, summary)
    return summary


run_case(check_group_loses_nothing)
