#!/usr/bin/env -S python3 -B
"""Steps: librdkafka sends 100 records a second with `acks=0` to one of two gateways. That gateway is then cut off from all members, but not from its clients.
The cluster keeps its quorum, and the other gateway serves.
Expected (docs/kafka.md): "a gateway without a quorum names another one as the leader". As in v0.4.0, the gateway closes the connection after about 3 s, and the producer
moves within 20 s. With CONTROL=1 it uses `acks=all`."""
import os

from harness import IS_CONTROL, drop_packets, expect, poll_until, run_case, start_process, wait_until
from lib_group import CONFLUENT_PYTHON
from lib_kafka import create_cluster, create_topic, find_client_id, read_lines, read_topic

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 20))
# Arguments: BROKERS CLIENT_ID ACKS.
PRODUCER = """
import itertools, sys, time
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "client.id": sys.argv[2], "acks": sys.argv[3], "log_level": 0})
for sequence in itertools.count():
    producer.produce("scans", value=str(sequence), on_delivery=lambda error, message: print("failed" if error else "delivered", message.value().decode(), flush=True))
    producer.poll(0)
    time.sleep(0.01)
"""


def check_producer_leaves_gateway():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    isolated = cluster.gateways[0]
    create_topic(cluster, "scans", 1)
    start_process("producer.log", CONFLUENT_PYTHON, "-c", PRODUCER, ",".join(gateway.kafka_address for gateway in cluster.gateways), find_client_id(isolated),
                  "all" if IS_CONTROL else 0)
    wait_until(lambda: len(read_topic(cluster, "scans")) > 100, "the first records")
    peer_ips = ", ".join(member.ip for member in cluster.members if member is not isolated)
    drop_packets(f"ip saddr {isolated.ip} ip daddr {{ {peer_ips} }}", f"ip daddr {isolated.ip} ip saddr {{ {peer_ips} }}")
    wait_until(lambda: not isolated.is_ready(), "the gateway to lose its quorum")
    last_sequence = max(map(int, read_lines("producer.log", "delivered")))
    has_moved = poll_until(lambda: max(map(int, read_topic(cluster, "scans"))) > last_sequence, TIMEOUT_SECONDS, 0.5)
    delivered = set(read_lines("producer.log", "delivered"))
    missing_count = len(delivered - set(read_topic(cluster, "scans")))
    summary = f"{missing_count} of {len(delivered)} delivered records are not stored"
    expect(has_moved, f"{TIMEOUT_SECONDS} s after its gateway became unready, the producer still sends to it, and {summary}")
    return f"the producer has moved, and {summary}"


run_case(check_producer_leaves_gateway)
