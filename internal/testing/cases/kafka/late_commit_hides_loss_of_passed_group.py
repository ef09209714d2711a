#!/usr/bin/env -S python3 -B
"""Steps: a slow librdkafka consumer has committed offset 2, and is processing the records through offset 4. A trim with --pass-cursor removes the first 10.
The consumer commits offset 5 and stops. Its successor starts with auto.offset.reset=error. With CONTROL=1 that commit precedes the trim.
Expected (docs/trim.md): the reader of a passed cursor gets OFFSET_OUT_OF_RANGE, because the records at offsets 5 to 9 are lost."""
from harness import IS_CONTROL, expect, run_case, run_required
from lib_group import COMMITTING_CONSUMER, CONFLUENT_PYTHON
from lib_kafka import append_lines, create_cluster, create_topic, run_cli


def check_consumer_learns_of_loss():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    for first in (0, 10):
        append_lines(cluster, "payments", (f"payment-{index}" for index in range(first, first + 10)))

    def run_consumer(*arguments):
        return run_required(CONFLUENT_PYTHON, "-c", COMMITTING_CONSUMER, cluster.gateways[0].kafka_address, *arguments).strip()

    run_consumer(5 if IS_CONTROL else 2)
    run_cli(cluster, "trim", "--before", 10, "--pass-cursor", "billing")
    if not IS_CONTROL:
        run_consumer(5)
    output = run_consumer()
    expect("out of range" in output, f"the group's offset is 5, and its consumer continued at {output!r} without an error")
    return "the consumer got OFFSET_OUT_OF_RANGE"


run_case(check_consumer_learns_of_loss)
