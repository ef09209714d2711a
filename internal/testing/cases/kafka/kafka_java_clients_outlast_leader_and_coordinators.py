#!/usr/bin/env -S python3 -B
"""Steps: two Java producers write a topic of 12 partitions, and three groups of two Java consumers read it, all with auto.offset.reset=latest. `audit` has the default
settings, `billing` is static and cooperative and commits with metadata, and `search` never commits. The leader is killed. Each gateway is then killed and restarted,
one is stopped while the next leader is killed, and one more gateway joins.
Expected: the log has each record once and in its producer's order, each group gets each record once, and no consumer loses a partition.
With CONTROL=1, nothing fails."""
import collections
import json
import signal
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, require, run_case, stop_members, wait_until
from lib_java import COOPERATIVE, expect_progress, get_assigned_count, read_reports, start_java_clients
from lib_kafka import count_groups, create_cluster, create_topic, run_cli

PRODUCERS = {"depot-1": "compression.type=lz4", "depot-2": "compression.type=zstd"}
GROUPS = {
    "audit": "enable.auto.commit=true",
    "billing": f"enable.auto.commit=false,test.commits=true,group.instance.id=NAME,{COOPERATIVE}",
    "search": "enable.auto.commit=false",
}
CONSUMERS = {f"{group}-{number}": f"group.id={group},{settings}" for group, settings in GROUPS.items() for number in (1, 2)}


def start_clients(gateways, settings_by_name):
    start_java_clients(gateways, "scans", *(f"client.id={name},{settings.replace('NAME', name)}" for name, settings in settings_by_name.items()))


def expect_all_to_continue(context):
    expect_progress("acknowledged", PRODUCERS, 100, context)
    expect_progress("record", CONSUMERS, 100, context)


def inject_faults(cluster):
    def wait_for_groups(absent_gateway):
        others = [gateway for gateway in cluster.gateways if gateway is not absent_gateway]
        expect(poll_until(lambda: sum(map(count_groups, others)) == len(GROUPS), 30), f"the groups have no coordinator without {absent_gateway.name}")

    stop_members([cluster.find_leader()])
    expect_all_to_continue("after the leader was killed")
    moved_count = 0
    for gateway, signal_number in [*((gateway, signal.SIGKILL) for gateway in cluster.gateways), (None, signal.SIGTERM)]:
        victims = [gateway] if gateway else [gateway := max(cluster.gateways, key=count_groups), cluster.find_leader()]
        moved_count += count_groups(gateway)
        stop_members([gateway], signal_number)
        stop_members(victims[1:])
        wait_for_groups(gateway)
        expect_all_to_continue(f"after signal {signal_number} to {gateway.name}")
        gateway.start_process()
        wait_until(gateway.is_ready, f"{gateway.name} to be ready")
    require(moved_count > len(GROUPS), f"the faults hit the coordinators of only {moved_count} groups")
    cluster.add_member("gateway", "gateway-4").start_process()
    wait_until(cluster.members[-1].is_ready, "gateway-4 to be ready")
    for _ in range(4):
        expect_all_to_continue("after gateway-4 joined")


def expect_each_once(subject, values, expected):
    counts = collections.Counter(values)
    skipped, repeated = expected - counts.keys(), [value for value, count in counts.items() if count > 1]
    expect(not skipped and not repeated and counts.keys() <= expected, f"of {len(expected)} records, {subject} lacks {len(skipped)} and repeats {len(repeated)}")
    sequences_by_key = collections.defaultdict(list)
    for key, _, sequence in (value.rpartition("/") for value in values):
        sequences_by_key[key].append(int(sequence))
    expect(all(sequences == sorted(sequences) for sequences in sequences_by_key.values()), f"{subject} has the records of a key out of order")


def check_java_clients():
    cluster = create_cluster(gateway_count=3, follower_count=1).start_until_ready()
    create_topic(cluster, "scans", 12)
    start_clients(cluster.gateways, CONSUMERS)
    wait_until(lambda: all(get_assigned_count(name) == 6 for name in CONSUMERS), "6 partitions for each consumer")
    revocation_count = len(read_reports("revoked"))
    start_clients(cluster.gateways, PRODUCERS)
    wait_until(lambda: all(read_reports("acknowledged", name) for name in PRODUCERS), "the producers to start")
    expect_all_to_continue("at the start")
    if not IS_CONTROL:
        inject_faults(cluster)
    Path("stop").touch()
    expect(poll_until(lambda: len(read_reports("finished")) == len(PRODUCERS), 40), "the producers did not finish within 40 s")

    offsets = {value: int(offset) for value, offset in read_reports("acknowledged")}
    expect(len(offsets) == sum(int(count) for count, in read_reports("finished")), "a record was not acknowledged")
    stored = list(map(json.loads, run_cli(cluster, "read", "--topic", "scans", "--format", "jsonl", "--encoding", "text").splitlines()))
    expect_each_once("the log", [event["data_text"] for event in stored], offsets.keys())
    expect(all(offsets[event["data_text"]] == event["offset"] for event in stored), "a record is not at its acknowledged offset")
    for group in GROUPS:
        poll_until(lambda: len(read_reports("record", group)) >= len(offsets), 20)
        expect_each_once(f"the group {group}", [value for value, _ in read_reports("record", group)], offsets.keys())
    expect(len(read_reports("revoked")) == revocation_count, f"consumers lost partitions {len(read_reports('revoked')) - revocation_count} times")
    require(read_reports("committed"), "billing made no commit")
    return f"the log and {len(GROUPS)} groups have each of {len(offsets)} records once, and no consumer lost a partition"


run_case(check_java_clients)
