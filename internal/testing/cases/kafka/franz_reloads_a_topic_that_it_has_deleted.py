#!/usr/bin/env -S python3 -B
"""Steps: an idempotent franz-go client loads three records with fixed timestamps into a topic. It deletes the topic, tries to create it again,
and loads the same records, whose sequences restart at 0. In the variant "trim", a trim removes the first record before the deletion,
and the voters restart, so that the leader has forgotten the producer's sequences.
Expected: the creation gets POLICY_VIOLATION, and each record of the second load UNKNOWN_TOPIC_OR_PARTITION."""
import signal
import subprocess

from harness import SETUP_TIMEOUT_SECONDS, VARIANT, are_ready, expect, run_case, start_members, start_process, stop_members, wait_until
from lib_kafka import append_lines, create_cluster, read_lines, read_topic
from lib_trim import trim_log

VARIANTS = ("whole-log", "trim")
VALUES = ["rate-0", "rate-1", "rate-2"]
FILLER_EVENT_COUNT = 150_000  # The index writes its table to disk, so a restart does not replay the batches.


def check_reload():
    cluster = create_cluster(gateway_count=1, voter_flags=["--index-memory", "16MiB"]).start_until_ready()
    wait_until(lambda: cluster.gateways[0].get_status().get("feature_level", 0) >= 4, "feature level 4")
    loader = start_process("loader.log", "bin/franz_reload_topic", cluster.gateways[0].kafka_address, "rates", stdin=subprocess.PIPE)
    wait_until(lambda: len(read_lines("loader.log", "")) >= len(VALUES), "the first load")
    if VARIANT == "trim":
        trim_log(cluster, 1)
        append_lines(cluster, "telemetry", range(FILLER_EVENT_COUNT))
        stop_members(cluster.voters, signal.SIGTERM)
        start_members(cluster.voters)
        wait_until(lambda: are_ready(cluster.members), "all members to be ready")
    loader.stdin.close()
    loader.wait(SETUP_TIMEOUT_SECONDS)
    results = read_lines("loader.log", "")
    expected = [f"{value} {offset}" for offset, value in enumerate(VALUES)] + ["POLICY_VIOLATION"] + [f"{value} UNKNOWN_TOPIC_OR_PARTITION" for value in VALUES]
    expect(results == expected, f"the results are {results}")
    expect((stored := read_topic(cluster, "rates")) == [], f"the deleted topic has {stored}")
    return "the creation and all records of the second load were refused"


run_case(check_reload, go_programs=["franz_reload_topic"])
