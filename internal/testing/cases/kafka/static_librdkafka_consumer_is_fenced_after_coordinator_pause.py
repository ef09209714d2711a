#!/usr/bin/env -S python3 -B
"""Steps: a static librdkafka consumer reads a busy topic. Its coordinator is paused for longer than its session timeout, so it gives up its member ID.
It then commits at the next coordinator, which still has it as a member. FENCED_INSTANCE_ID for that commit would be fatal in librdkafka.
Expected: the consumer joins again and skips no record. With CONTROL=1, it is not static."""
import signal
import time

from harness import IS_CONTROL, expect, poll_until, run_case, signal_members, wait_until
from lib_group import read_records, start_consumer, start_producer
from lib_kafka import count_groups, create_cluster, create_topic, find_client_id, read_lines


def check_consumer_continues():
    cluster = create_cluster(gateway_count=3).start_until_ready()
    create_topic(cluster, "scans", 3)
    brokers = ",".join(gateway.kafka_address for gateway in cluster.gateways)
    start_consumer("billing", brokers, "session.timeout.ms=6000", "heartbeat.interval.ms=1000", *["group.instance.id=billing-0"] * (not IS_CONTROL))
    wait_until(lambda: read_lines("billing.log", "assigned"), "the first assignment")
    coordinator = max(cluster.gateways, key=count_groups)
    start_producer(brokers, 50, f"client.id={find_client_id(next(gateway for gateway in cluster.gateways if gateway is not coordinator))}")
    wait_until(lambda: read_records("billing"), "the first record")
    signal_members([coordinator], signal.SIGSTOP)
    time.sleep(9)
    signal_members([coordinator], signal.SIGCONT)

    def has_continued():
        assignments = read_lines("billing.log", "assigned")
        return len(assignments) > 1 and read_records("billing")[-1][0] > float(assignments[1].split()[0]) + 2
    poll_until(lambda: has_continued() or read_lines("billing.log", "error"), 60)
    expect(has_continued(), f"the consumer has stopped, with the errors {read_lines('billing.log', 'error')[:1]}")
    record_count = max(sequence for _, sequence in read_records("billing"))
    expect(poll_until(lambda: set(range(record_count)) <= {sequence for _, sequence in read_records("billing")}, 10), "the consumer skipped records")
    return f"the consumer joined again, and read all {record_count} records"


run_case(check_consumer_continues)
