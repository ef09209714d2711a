#!/usr/bin/env -S python3 -B
"""Steps: a kafka-python consumer iterates over a topic. Its gateway is paused while a Fetch waits there, so it sends another to a substitute. A record arrives,
and the gateway resumes. The consumer handles both responses together.
Expected: it gets each record once. With CONTROL=1, it calls `poll` instead."""
import signal
import time

from harness import IS_CONTROL, run_case, signal_members, wait_until
from lib_kafka import find_partition_leader
from lib_kafka_python import expect_each_record_once, start_cluster, start_consumer


def check_each_record_arrives_once():
    cluster, client_id = start_cluster()
    own, seed, _ = cluster.gateways
    consumer = start_consumer(seed, client_id, "poll" if IS_CONTROL else "iterate")
    time.sleep(1)
    signal_members([own], signal.SIGSTOP)
    wait_until(lambda: find_partition_leader(seed, client_id) != own.kafka_address, "the client to be routed to a substitute")

    def resume_gateway():
        signal_members([own], signal.SIGCONT)
        wait_until(own.is_ready, f"{own.name} to be ready")
        time.sleep(2)
    return expect_each_record_once(cluster, consumer, resume_gateway)


run_case(check_each_record_arrives_once)
