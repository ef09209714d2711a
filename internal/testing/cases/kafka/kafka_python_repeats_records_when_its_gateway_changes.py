#!/usr/bin/env -S python3 -B
"""Steps: a kafka-python consumer iterates over a topic through a substitute gateway, and its own gateway then starts. It loads metadata and sends a Fetch there,
while one still waits at the substitute. It is paused while a record arrives, so it handles both responses together.
Expected: it gets each record once. With CONTROL=1, its own gateway does not start."""
import signal

from harness import IS_CONTROL, run_case, stop_members, wait_until
from lib_kafka import find_partition_leader
from lib_kafka_python import expect_each_record_once, start_cluster, start_consumer


def check_each_record_arrives_once():
    cluster, client_id = start_cluster()
    own, seed, _ = cluster.gateways
    stop_members([own], signal.SIGTERM)
    consumer = start_consumer(seed, client_id)
    if not IS_CONTROL:
        own.start_process()
        wait_until(lambda: find_partition_leader(seed, client_id) == own.kafka_address, f"the client to be routed to {own.name}")
    return expect_each_record_once(cluster, consumer)


run_case(check_each_record_arrives_once)
