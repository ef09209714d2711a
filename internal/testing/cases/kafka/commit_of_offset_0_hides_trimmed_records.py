#!/usr/bin/env -S python3 -B
"""Steps: a trim names a Kafka group at offset 0, and removes its first 10 records. Its consumer repeats the commit of offset 0, and a successor starts with
auto.offset.reset=error. Then an operator sets the cursor to 0. With CONTROL=1 the commit is not repeated.
Expected (docs/kafka-groups.md): the successor gets OFFSET_OUT_OF_RANGE. Only the operator's 0 stands for the earliest offset."""
from harness import IS_CONTROL, expect, run_case, run_required, wait_until
from lib_group import COMMITTING_CONSUMER, CONFLUENT_PYTHON
from lib_kafka import append_lines, create_cluster, create_topic, run_cli


def check_only_operator_rewinds():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "payments", 1)
    for first in (0, 10):
        append_lines(cluster, "payments", (f"payment-{index}" for index in range(first, first + 10)))

    def run_consumer(*arguments):
        return run_required(CONFLUENT_PYTHON, "-c", COMMITTING_CONSUMER, cluster.gateways[0].kafka_address, *arguments).strip()

    run_cli(cluster, "cursors", "set", "billing@payments:0", 0)
    run_cli(cluster, "trim", "--before", 10, "--pass-cursor", "billing")
    if not IS_CONTROL:
        run_consumer(0)
    output = run_consumer()
    expect("out of range" in output, f"the group's offset is 0, and its consumer continued at {output!r} without an error")
    run_cli(cluster, "cursors", "set", "billing@payments:0", 0)
    output = run_consumer()
    expect(output == "payment-10", f"after `cursors set`, the consumer got {output!r}, expected payment-10")
    return "the consumer got OFFSET_OUT_OF_RANGE, and the earliest record after `cursors set`"


run_case(check_only_operator_rewinds)
