#!/usr/bin/env -S python3 -B
"""Steps: an idempotent franz-go client reports ten changes of a door, and purges the topic from its memory, so its sequences restart at 0 in the same epoch.
It then reports three more changes, with new timestamps. Their values equal those of its first three. Nothing fails.
Expected: every acknowledged record is stored. Kafka compares only the last five batches, so it would answer with a sequence error, and franz-go would take a new epoch.
With CONTROL=1 the later values differ from the first ones."""
from harness import IS_CONTROL, expect, run_case, run_required
from lib_kafka import create_cluster, create_topic, read_topic


def check_records_are_stored():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "doors", 1)
    earlier, later = ["open", "closed"] * 5, ["locked", "unlocked", "locked"] if IS_CONTROL else ["open", "closed", "open"]
    offsets = run_required("bin/franz_purge_topic", "kgo", cluster.gateways[0].kafka_address, "doors", *earlier, "purge", *later).split()
    stored = read_topic(cluster, "doors")
    summary = f"{len(offsets)} records were acknowledged at the offsets {', '.join(offsets)}, and the log has {len(stored)}"
    expect(stored == earlier + later, summary)
    return summary


run_case(check_records_are_stored, go_programs=["franz_purge_topic"])
