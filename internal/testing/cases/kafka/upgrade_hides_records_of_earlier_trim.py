#!/usr/bin/env -S python3 -B
"""Steps: on v0.4.0, a trim names a stopped Kafka group and removes 5 of its unread payments. A second trim, like each run of the retention, needs no name.
The cluster is upgraded to feature level 5, and a librdkafka consumer of the group starts with auto.offset.reset=error. Nothing fails.
Expected: a cursor "that a trim has passed stays below the earliest, so its consumer applies its reset policy". With CONTROL=1 there is no second trim."""
import os
import signal

from harness import IS_CONTROL, QUORLOG, expect, run_case, run_required, stop_members, wait_until
from lib_group import CONFLUENT_PYTHON
from lib_kafka import append_lines, create_cluster, create_topic, run_cli

RELEASE = "26864944"
# Arguments: BROKER. It prints the first record or error.
CONSUMER = """
import sys
from confluent_kafka import Consumer
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "billing", "auto.offset.reset": "error", "enable.auto.commit": False, "log_level": 0})
consumer.subscribe(["payments"])
message = consumer.poll(100)
print(message.error().name() if message.error() else message.value().decode())
consumer.close()
"""


def check_loss_is_reported():
    cluster = create_cluster(gateway_count=1)
    gateway, previous_executable = cluster.gateways[0], os.path.abspath(f"bin/quorlog-{RELEASE}")
    for member in cluster.members:
        member.executable = previous_executable
    cluster.start_until_ready()
    wait_until(lambda: gateway.get_status().get("feature_level", 0) >= 4, "feature level 4")
    create_topic(cluster, "payments", 1)
    for index in range(10):
        append_lines(cluster, "payments", [f"payment-{index}"])
    run_cli(cluster, "cursors", "set", "billing@payments:0", 2)
    run_required(previous_executable, "trim", "--before", 7 + IS_CONTROL, "--pass-cursor", "billing", "--servers", cluster.servers)
    if not IS_CONTROL:
        run_required(previous_executable, "trim", "--before", 8, "--servers", cluster.servers)
    earlier_result = run_required(CONFLUENT_PYTHON, "-c", CONSUMER, gateway.kafka_address).strip()
    for member in cluster.members:
        stop_members([member], signal.SIGTERM)
        member.executable = QUORLOG
        member.start_process()
        wait_until(member.is_ready, f"{member.name} to be ready")
    wait_until(lambda: gateway.get_status().get("feature_level", 0) >= 5, "feature level 5")
    result = run_required(CONFLUENT_PYTHON, "-c", CONSUMER, gateway.kafka_address).strip()
    summary = f"the consumer at offset 2 got {earlier_result} before the upgrade, and {result} after it"
    expect(result == "_AUTO_OFFSET_RESET", summary)
    return summary


run_case(check_loss_is_reported, revisions=[RELEASE])
