#!/usr/bin/env -S python3 -B
"""Steps: a group has read all payments, and a trim removes them and later scans. One more payment arrives.
Another producer sends one valid append of 4 MB, whose 10,000 events have distinct topics with long names. The group's librdkafka consumer starts with auto.offset.reset=error.
Expected (docs/trim.md): the earliest offset is the one after the partition's last removed record, so the consumer gets the payment. With CONTROL=1 the append has 100 topics."""
import json

from harness import IS_CONTROL, expect, require, run_case, run_required, wait_until
from lib_group import COMMITTING_CONSUMER, CONFLUENT_PYTHON
from lib_kafka import append_lines, create_cluster, create_topic, run_cli


def check_consumer_continues():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", range(5))
    append_lines(cluster, "scans", range(5))
    run_required(CONFLUENT_PYTHON, "-c", COMMITTING_CONSUMER, gateway.kafka_address, 5)
    run_cli(cluster, "trim", "--before", 10)
    append_lines(cluster, "payments", ["unread"])
    events = [{"topic": f"{index % 100 if IS_CONTROL else index}-".ljust(240, "x"), "data_text": "x" * 150} for index in range(10_000)]
    response = gateway.send_request("/v1/appends", json.dumps({"request_id": "wide", "events": events}))[1]
    require("offset" in json.loads(response), f"the wide append failed: {response}")
    output = run_required(CONFLUENT_PYTHON, "-c", COMMITTING_CONSUMER, gateway.kafka_address).strip()
    status_code = gateway.send_request("/v1/events?topic=payments&from=5")[0]
    summary = f"the consumer at offset 5 got {output!r}, and an HTTP read from there {status_code}"
    expect(output == "unread" and status_code == 200, summary)
    return summary


run_case(check_consumer_continues)
