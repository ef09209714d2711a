#!/usr/bin/env -S python3 -B
"""Steps: a franz-go consumer has read a topic to its end. The cluster is restored from an archive that has every record, with `--allow-unpinned-reads`, and gets one more record.
Expected: the consumer continues where it was, because the restore has lost nothing.
With CONTROL=1, the cluster is restarted instead of restored."""
import signal

from harness import IS_CONTROL, create_archive_flags, expect, require, run_case, start_process, stop_members, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, read_lines, read_topic


def check_consumer_repeats_nothing():
    cluster = create_cluster(gateway_count=1, voter_flags=create_archive_flags())
    cluster.gateways[0].flags += ["--allow-unpinned-reads"]
    create_topic(cluster.start_until_ready(), "payments", 1)
    consumer = start_process("consumer.log", "bin/franz_regex", cluster.gateways[0].kafka_address, "name")

    def append_and_read(value):
        append_lines(cluster, "payments", [value])
        wait_until(lambda: value in read_lines("consumer.log", "record"), f"the consumer to read {value}")

    wait_until(lambda: append_lines(cluster, "payments", ["probe"]) or read_lines("consumer.log", "record"), "the consumer's first record")
    append_and_read("old")
    cluster.wait_until_archived(len(read_topic(cluster, "payments")))
    consumer.send_signal(signal.SIGSTOP)  # Its backoff would grow with the duration of the restore.
    stop_members(cluster.members)
    if not IS_CONTROL:
        require(not (error := cluster.restore_voters()), error)
    cluster.start_until_ready()
    consumer.send_signal(signal.SIGCONT)
    append_and_read("new")
    records = read_lines("consumer.log", "record")
    summary = f"the consumer read {records}, with the errors {read_lines('consumer.log', 'error')}"
    expect(records.count("old") == 1, summary)
    return summary


run_case(check_consumer_repeats_nothing, go_programs=["franz_regex"])
