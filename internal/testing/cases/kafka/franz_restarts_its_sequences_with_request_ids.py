#!/usr/bin/env -S python3 -B
"""Steps: an idempotent franz-go client sends records without request IDs, and purges the topic from its memory. Its sequences
then restart at 0 in the same epoch, below those that the leader has ordered. It sends records with request IDs.
Expected: all records are acknowledged, and stored once and in order."""
from harness import expect, run_case, run_required, wait_until
from lib_kafka import create_cluster, create_topic, read_topic


def check_restart():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    wait_until(lambda: cluster.gateways[0].get_status().get("feature_level", 0) >= 4, "feature level 4")
    create_topic(cluster, "scans", 1)
    run_required("bin/franz_restart_sequences", cluster.gateways[0].kafka_address, "scans")
    expect((stored := read_topic(cluster, "scans")) == list(map(str, range(6))), f"the topic has {stored}")
    return "the topic has all records in order"


run_case(check_restart, go_programs=["franz_restart_sequences"])
