#!/usr/bin/env -S python3 -B
"""Steps: each of 8 gateways and 3 followers advertises its own TCP proxy, and sees another source address for it, as behind Kubernetes
NodePort services or one load balancer for each member. In the control, all see the same address. Six librdkafka consumers read 300 records a second,
and load metadata every 3 s instead of every 5 minutes. Nothing fails.
Expected: in 60 s, no consumer waits 3 s for a record."""
import time

from harness import IS_CONTROL, allocate_ip, expect, run_case, wait_until
from lib_group import get_assigned_count, measure_longest_gap, start_consumer, start_producer
from lib_kafka import KafkaProxy, create_cluster, create_topic

NAMES = [f"billing-{index}" for index in range(6)]


def check_consumers_do_not_stall():
    cluster, shared_ip = create_cluster(8, 3), allocate_ip()
    proxies = [KafkaProxy(member, shared_ip if IS_CONTROL else allocate_ip()) for member in cluster.gateways + cluster.followers]
    cluster.start_until_ready()
    create_topic(cluster, "scans", 12)
    brokers = ",".join(proxy.kafka_address for proxy in proxies[:3])
    start_producer(brokers, 300)
    for name in NAMES:
        start_consumer(name, brokers, "topic.metadata.refresh.interval.ms=3000")
    wait_until(lambda: all(get_assigned_count(name) == 2 for name in NAMES), "2 partitions for each consumer")
    time.sleep(5)
    start_time = time.monotonic()
    time.sleep(60)
    gaps = [round(measure_longest_gap(name, start_time, time.monotonic()), 1) for name in NAMES]
    expect(max(gaps) < 3, f"the consumers' longest waits for a record were {gaps} s")
    return f"the consumers' longest waits for a record were {gaps} s"


run_case(check_consumers_do_not_stall)
