#!/usr/bin/env -S python3 -B
"""Steps: a librdkafka group reads a busy topic from a cluster of release v0.3.0. The gateways and voters are upgraded one at a time, and one gateway returns to the old
release in between. After the feature level has risen, the group's coordinator is killed.
Expected: the group skips no record, and keeps its assignments through that kill without a rebalance since the upgrade.
With CONTROL=1, the coordinator is not killed."""
import os
import signal
import time

from harness import IS_CONTROL, QUORLOG, expect, poll_until, require, run_case, stop_members, wait_until
from lib_group import get_assigned_count, read_records, start_consumer, start_producer
from lib_kafka import count_groups, create_cluster, create_topic, read_lines

RELEASE, NAMES = "781a785", ["billing-0", "billing-1"]


def expect_progress(context):
    start_time = time.monotonic()

    def has_progressed():
        return all(get_assigned_count(name) == 6 and any(time > start_time + 1 for time, _ in read_records(name)[-1:]) for name in NAMES)
    expect(poll_until(has_progressed, 60), f"{context}, a consumer read nothing for 60 s")


def restart_member(member, executable):
    stop_members([member], signal.SIGTERM)
    member.executable = executable
    member.start_process()
    wait_until(member.is_ready, f"{member.name} to be ready")


def count_assignments():
    return sum(len(read_lines(f"{name}.log", "assigned")) for name in NAMES)


def check_group_continues():
    cluster, old_executable = create_cluster(gateway_count=3), os.path.abspath(f"bin/quorlog-{RELEASE}")
    for member in cluster.members:
        member.executable = old_executable
    cluster.start_until_ready()
    create_topic(cluster, "scans", 12)
    brokers = ",".join(gateway.kafka_address for gateway in cluster.gateways)
    start_producer(brokers, 100)
    for name in NAMES:
        start_consumer(name, brokers, "heartbeat.interval.ms=300", "auto.commit.interval.ms=300")
    expect_progress("before the upgrade")
    for gateway in cluster.gateways:
        restart_member(gateway, QUORLOG)
        expect_progress(f"after the upgrade of {gateway.name}")
    # The old release reads the entry that the new one has written.
    returned = wait_until(lambda: next(filter(count_groups, cluster.gateways), None), "a coordinator")
    for executable in (old_executable, QUORLOG):
        restart_member(returned, executable)
        expect_progress(f"after a restart of {returned.name}")
    for voter in cluster.voters:
        restart_member(voter, QUORLOG)
    wait_until(lambda: all(gateway.get_status().get("feature_level", 0) >= 4 for gateway in cluster.gateways), "feature level 4")
    expect_progress("after the upgrade")
    assignment_count = count_assignments()
    time.sleep(6)  # A coordinator stores its running groups within 5 s.
    coordinators = list(filter(count_groups, cluster.gateways))
    require(len(coordinators) == 1, f"the group has {len(coordinators)} coordinators")
    if not IS_CONTROL:
        stop_members(coordinators)
        wait_until(lambda: any(map(count_groups, cluster.gateways)), "the next coordinator")
    for _ in range(3):
        expect_progress("after the coordinator was killed")
    expect(count_assignments() == assignment_count, "the group rebalanced after the upgrade")
    last_sequence = min(read_records(name)[-1][1] for name in NAMES)

    def list_skipped():
        return set(range(last_sequence)) - {sequence for name in NAMES for _, sequence in read_records(name)}
    expect(poll_until(lambda: not list_skipped(), 10), f"the group skipped {len(list_skipped())} of {last_sequence} records")
    return f"the group read all {last_sequence} records, and kept its assignments"


run_case(check_group_continues, revisions=[RELEASE])
