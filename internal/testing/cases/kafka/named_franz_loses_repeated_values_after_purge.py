#!/usr/bin/env -S python3 -B
"""Steps: those of franz_loses_repeated_values_after_purge, with a client that sets `kgo.SoftwareNameAndVersion`. Nothing fails.
Expected: every acknowledged record is stored. With CONTROL=1 the software name is franz-go's default."""
from harness import IS_CONTROL, expect, run_case, run_required
from lib_kafka import create_cluster, create_topic, read_topic


def check_records_are_stored():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "doors", 1)
    earlier, later = ["open", "closed"] * 5, ["open", "closed", "open"]
    offsets = run_required("bin/franz_purge_topic", "kgo" if IS_CONTROL else "depot-agent", cluster.gateways[0].kafka_address, "doors", *earlier, "purge", *later).split()
    stored = read_topic(cluster, "doors")
    summary = f"{len(offsets)} records were acknowledged at the offsets {', '.join(offsets)}, and the log has {len(stored)}"
    expect(stored == earlier + later, summary)
    return summary


run_case(check_records_are_stored, go_programs=["franz_purge_topic"])
