#!/usr/bin/env -S python3 -B
"""Steps: a cluster of the previous release has a topic of three partitions, of which the first is idle. Its members are upgraded one at a time.
At feature level 4 the topic gets more records, and another topic 140,000. The voters are then killed and restarted, and finally restored from the archive.
Expected: no latest offset ever falls or hides a record. From level 4, each stands still, and that of a partition with a new record follows it exactly.
A group that has read the idle partition has no lag once it has fetched its offsets.
The previous release's client, which decodes stored batches and checks their checksums, reads every event."""
import json
import signal

from harness import QUORLOG, are_ready, create_archive_flags, expect, poll_until, require, run_case, run_required, stop_members, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, run_cli
from lib_latest_offsets import fetch_latest_offsets

PREVIOUS_RELEASE = "781a785"
PREVIOUS_EXECUTABLE = f"bin/quorlog-{PREVIOUS_RELEASE}"
PARTITION_COUNT = 3


def wait_for_latest_offsets(gateway):
    return wait_until(lambda: fetch_latest_offsets(gateway, "payments", PARTITION_COUNT), "a ListOffsets without an error")


def produce_record(cluster, index):
    """Return the offset after the record."""
    run_required("kcat", "-b", cluster.gateways[0].kafka_address, "-P", "-t", "payments", "-p", index, input="payment\n")
    return json.loads(run_cli(cluster, "read", "--topic", "payments", "--format", "jsonl").splitlines()[-1])["offset"] + 1


def upgrade_members(cluster):
    """Return the latest offsets at feature level 4."""
    gateway = cluster.gateways[0]
    latest = wait_for_latest_offsets(gateway)
    # The gateway is first, so that it also meets a leader of the previous release.
    for member in [gateway, *cluster.voters]:
        stop_members([member], signal.SIGTERM)
        member.executable = QUORLOG
        member.start_process()
        wait_until(lambda: are_ready(cluster.members), f"the upgrade of {member.name}")
        record_end, previous, latest = produce_record(cluster, 1), latest, wait_for_latest_offsets(gateway)
        expect(latest == [previous[0], record_end, previous[2]], f"after the upgrade of {member.name}, {previous} became {latest}; a record ends at {record_end}")
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 4 for member in cluster.members), "feature level 4")
    return latest


def check_latest_offsets():
    cluster = create_cluster(gateway_count=1, voter_flags=create_archive_flags())
    gateway = cluster.gateways[0]
    for member in cluster.members:
        member.executable = PREVIOUS_EXECUTABLE
    cluster.start_until_ready()
    create_topic(cluster, "payments", PARTITION_COUNT)
    produce_record(cluster, 0)
    append_lines(cluster, "scans", range(140_000))
    expected = upgrade_members(cluster)

    def expect_latest_offsets(context):
        latest = wait_for_latest_offsets(gateway)
        expect(latest == expected, f"{context}, the latest offsets are {latest}, expected {expected}")

    expected[2] = produce_record(cluster, 2)
    append_lines(cluster, "scans", range(140_000))
    expect_latest_offsets("at feature level 4")
    run_cli(cluster, "cursors", "set", "billing@payments:0", "1")
    run_required("kcat", "-b", gateway.kafka_address, "-G", "billing", "-e", "-X", "enable.auto.commit=false", "payments")
    expect(poll_until(lambda: gateway.get_json("/v1/cursors")["cursors"][0]["lag"] == 0, 30), "a group that has read the idle partition keeps a lag")
    flags = ("read", "--servers", cluster.servers)
    events = run_required(QUORLOG, *flags)
    expect(run_required(PREVIOUS_EXECUTABLE, *flags) == events, "the previous release's client reads other events")
    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        stop_members(cluster.members, signal_number)
        cluster.start_until_ready()
        expect_latest_offsets(f"after {signal_number.name} and a restart")
    cluster.wait_until_archived(len(events.splitlines()))
    stop_members(cluster.members)
    require(not (error := cluster.restore_voters()), error)
    cluster.start_until_ready()
    expect_latest_offsets("after a restore")
    return f"the latest offsets are {expected} after each step"


run_case(check_latest_offsets, revisions=[PREVIOUS_RELEASE])
