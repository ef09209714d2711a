#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kcat writes 20 payments to cluster A. The log is copied to cluster B with `read --format jsonl` and `append --input-format jsonl`.
B gets 5 payments of its own, and its log is copied back to A in the same way. That is repeated once.
Expected (docs/cli.md, Copy events): each event keeps its request ID, so A and B have each of the 25 payments once.
CONTROL=1 writes the 20 payments with `quorlog append`."""
from collections import Counter

from harness import IS_CONTROL, Cluster, expect, require, run_case, run_required
from lib_kafka import append_lines, copy_events, create_cluster, create_topic, read_topic


def check_copy():
    first, second = create_cluster(1).start_until_ready(), Cluster("standby").start_until_ready()
    for cluster in (first, second):
        create_topic(cluster, "payments", 1)
    payments = [f"payment-{index}" for index in range(20)]
    if IS_CONTROL:
        append_lines(first, "payments", payments)
    else:
        run_required("kcat", "-b", first.gateways[0].kafka_address, "-P", "-t", "payments", "-X", "enable.idempotence=true", input="\n".join(payments) + "\n")
    require(read_topic(first, "payments") == payments, "cluster A lacks payments")
    copy_events(first, second)
    append_lines(second, "payments", [f"standby-payment-{index}" for index in range(5)])
    copy_events(second, first)
    copy_events(first, second)
    counts = {cluster.name: Counter(Counter(read_topic(cluster, "payments")).values()) for cluster in (first, second)}
    expect(all(count == {1: 25} for count in counts.values()), f"payments by their number of copies: {counts}, expected 25 with 1 copy")
    return "each payment is stored once in each cluster"


run_case(check_copy)
