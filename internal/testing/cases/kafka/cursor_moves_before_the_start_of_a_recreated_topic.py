#!/usr/bin/env -S python3 -B
"""Steps: a topic is deleted, and an admin tries to create it again. An append tries to move a Kafka group's cursor to an offset of the deleted topic. A consumer of the group starts.
Expected: the creation and the append are refused, and the consumer gets an error and no record."""
from harness import QUORLOG, expect, run_case, run_command, wait_until
from lib_kafka import append_lines, create_cluster, expect_refused_creation, run_cli


def check_moved_cursor():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 4 for member in cluster.members), "feature level 4")
    append_lines(cluster, "rates", ["deleted-0", "deleted-1"])
    run_cli(cluster, "cursors", "set", "billing@rates:0", 2)
    run_cli(cluster, "topics", "delete", "rates")
    expect_refused_creation(cluster, "rates")
    move = run_command(QUORLOG, "append", "replay", "--move-cursor", "billing@rates:0:2:1", "--servers", cluster.servers)
    expect(move.returncode != 0, "an append has moved a cursor of the deleted topic")
    result = run_command("timeout", 90, "kcat", "-q", "-c", 1, "-b", cluster.gateways[0].kafka_address, "-G", "billing", "rates")
    expect(not result.stdout and "Unknown topic" in result.stderr, f"the group got {result.stdout.split()}: {result.stderr[-200:]}")
    return "the group gets an error and no record"


run_case(check_moved_cursor)
