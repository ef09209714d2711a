#!/usr/bin/env -S python3 -B
"""Steps: a cluster has one gateway with the Kafka API, and no fault occurs. One key of the topic `payments` (12 partitions) gets 10 records,
between 50,000 events of another topic. `kcat -C -e` reads `payments` once. 120 more payments are then appended through a voter.
5 s after their acknowledgement, `kcat -C -e` reads `payments` from the beginning to the end of each partition.
Expected: the high watermark is the offset after the partition's last record, so kcat prints all 130 payments.
With CONTROL=1, a leader read through the gateway precedes the second kcat."""
import time

from harness import IS_CONTROL, expect, require, run_case, run_required
from lib_kafka import append_lines, create_cluster, create_topic


def read_to_end(gateway):
    return set(run_required("kcat", "-b", gateway.kafka_address, "-C", "-t", "payments", "-o", "beginning", "-e", "-q").split())


def check_read_to_end_is_complete():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway, expected = cluster.gateways[0], set()
    create_topic(cluster, "payments", 12)
    for index in range(10):
        append_lines(cluster, "payments", [f"old-{index}"], "--key", "invoice-1")
        append_lines(cluster, "scans", ["scan"] * 5000)
        expected.add(f"old-{index}")
    require(read_to_end(gateway) == expected, "the first kcat did not print the 10 records")
    time.sleep(5)  # The gateway ends its feed 2 s after its last reader.

    for index in range(120):
        status_code, body = cluster.voters[0].send_request("/v1/events?topic=payments", f"new-{index}", {"Idempotency-Key": f"new-{index}"})
        require(status_code == 201, f"the append got {status_code}: {body}")
        expected.add(f"new-{index}")
    time.sleep(5)
    if IS_CONTROL:
        gateway.read_events("limit=1")
    missing = expected - read_to_end(gateway)
    expect(not missing, f"kcat -e exited with 0 and omitted {len(missing)} of 130 records, which were acknowledged 5 s before it started")
    return "kcat -e printed all 130 records"


run_case(check_read_to_end_is_complete)
