#!/usr/bin/env -S python3 -B
"""Steps: a librdkafka group subscribes to an empty topic, and its consumer is paused within its session. The topic gets 5 records, and an admin trims the whole log
without --pass-cursor. The consumer then resumes.
Expected (docs/trim.md, Cursors): the trim stops at the running group, which reads all 5 records.
With CONTROL=1 the trim is a dry run."""
import signal

from harness import IS_CONTROL, expect, poll_until, run_case, wait_until
from lib_group import get_assigned_count, read_records, start_consumer
from lib_kafka import append_lines, create_cluster, create_topic, run_cli

RECORD_COUNT = 5


def check_group_loses_nothing():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "scans", 1)
    consumer = start_consumer("consumer", gateway.kafka_address, "enable.auto.commit=false", "session.timeout.ms=120000")
    wait_until(lambda: get_assigned_count("consumer"), "the group's assignment")
    consumer.send_signal(signal.SIGSTOP)
    append_lines(cluster, "scans", range(RECORD_COUNT))
    report = run_cli(cluster, "trim", "--before", RECORD_COUNT, *["--dry-run"] * IS_CONTROL)
    consumer.send_signal(signal.SIGCONT)
    expect("billing@scans:0" in report, f"the trim does not list the group: {report}")
    expect(poll_until(lambda: len(read_records("consumer")) == RECORD_COUNT, 30), f"the group read {read_records('consumer')}")
    return "the group read all records"


run_case(check_group_loses_nothing)
