#!/usr/bin/env -S python3 -B
"""Steps: a group of two librdkafka consumers subscribes to a pattern that matches 1,000 topics with 12 partitions, on a gateway of 128 MiB.
Before that, one consumer reads the first 250 topics from a reset to the earliest offsets.
Expected: each reads one record of each topic within 120 s, and the group then a second one, without an error. The control has 100 topics."""
import os

from harness import IS_CONTROL, expect, poll_until, run_case, stop_processes
from lib_kafka import create_cluster, read_lines
from lib_many_topics import append_to_topics, describe_diagnostics, start_consumers

TOPIC_COUNT = 100 if IS_CONTROL else 1000


def expect_records(gateway, values):
    poll_until(lambda: values <= set(read_lines("consumers.log", "record")), 120)
    received_count, errors = len(values & set(read_lines("consumers.log", "record"))), read_lines("consumers.log", "error")
    expect(received_count == len(values) and not errors,
           f"the group read {received_count} of {len(values)} records in 120 s, with the errors {errors[-1:]}; {describe_diagnostics(gateway)}")


def check_consumer_reads_all_topics():
    cluster = create_cluster(1)
    gateway = cluster.gateways[0]
    gateway.flags += ["--memory-limit", "128MiB"]
    cluster.start_until_ready()
    values, resetting = append_to_topics(gateway, min(TOPIC_COUNT, 250), "scan"), start_consumers(gateway, 1, "^freight[.].*")
    expect_records(gateway, values)
    stop_processes([resetting])
    os.remove("consumers.log")
    values = append_to_topics(gateway, TOPIC_COUNT, "first")
    start_consumers(gateway, 2)
    expect_records(gateway, values)
    expect_records(gateway, append_to_topics(gateway, TOPIC_COUNT, "later"))
    return f"the group read two records of each of {TOPIC_COUNT} topics"


run_case(check_consumer_reads_all_topics)
