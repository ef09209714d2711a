#!/usr/bin/env -S python3 -B
"""Steps: in a cluster with credentials, idempotent librdkafka producers with default settings each send 100 records of 200 bytes a second, over links of 1 Mbit/s.
Three voters are killed
for 7 s, up to five times. A batch that was in flight gets REQUEST_TIMED_OUT, and commits later. When the quorum returns, the gateway refuses one batch for its
expired token lease, and accepts the next, which waits 5 s for that predecessor and gets OUT_OF_ORDER_SEQUENCE_NUMBER. librdkafka then takes a new epoch,
and sends the batch that timed out again. The application sends nothing twice, and sees no error.
CONFLUENT_PYTHON names an interpreter that has confluent-kafka 2.5 or later; 2.2 to 2.4 have an unrelated fatal error in retries.
Expected: a retriable failure causes no sequence error, and each record is stored once.
With CONTROL=1, the cluster has no credentials."""
import contextlib
import json
import os
import socket
import threading
import time
from collections import defaultdict

from harness import (IS_CONTROL, KAFKA_PORT, QUORLOG, are_ready, expect, require, run_case, run_required, start_members, start_process,
                     stop_members, wait_until)
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_kafka import create_cluster, read_lines

LINK_BYTES_PER_SECOND, LINK_PORT = 125_000, 9092
PRODUCERS = """
import itertools, sys, time
from confluent_kafka import Producer
broker, token, ca_path = sys.argv[1:]
config = {"bootstrap.servers": broker, "enable.idempotence": True}
if token:
    config |= {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "ssl.ca.location": ca_path, "sasl.username": "depot", "sasl.password": token}
producers = [Producer(config | {"client.id": f"depot-{number}"}) for number in range(20)]
for index in itertools.count():
    for number, producer in enumerate(producers):
        producer.produce("payments", key=str(index), value=f"depot-{number}/payment-{index}".ljust(200), on_delivery=lambda error, _: error and print("failed", error, flush=True))
        producer.poll(0)
    time.sleep(0.01)
"""


def forward_bytes(source, destination):
    with contextlib.suppress(OSError), source:
        while content := source.recv(4096):
            time.sleep(len(content) / LINK_BYTES_PER_SECOND)
            destination.sendall(content)
        destination.shutdown(socket.SHUT_WR)


def serve_slow_link(listener, gateway):
    while True:
        client, upstream = listener.accept()[0], socket.create_connection((gateway.ip, KAFKA_PORT))
        for endpoints in ((client, upstream), (upstream, client)):
            endpoints[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=endpoints, daemon=True).start()


def check_records_are_stored_once():
    cluster = create_cluster(gateway_count=1) if IS_CONTROL else SecureCluster(gateway_count=1)
    gateway = cluster.gateways[0]
    gateway.flags += ["--kafka-advertise", f"{gateway.ip}:{LINK_PORT}"]
    threading.Thread(target=serve_slow_link, args=(socket.create_server((gateway.ip, LINK_PORT)), gateway), daemon=True).start()
    cluster.start_until_ready()
    token = "" if IS_CONTROL else cluster.create_token("depot", "--scope", "append")
    flags = ["--servers", cluster.servers] + ([] if IS_CONTROL else ["--credentials", ADMIN_DIRECTORY])
    run_required(QUORLOG, "topics", "create", "payments", "--partitions", 4, *flags)
    producers = start_process("producers.log", os.environ.get("CONFLUENT_PYTHON") or "python3", "-c", PRODUCERS,
                              f"{gateway.ip}:{LINK_PORT}", token, f"{ADMIN_DIRECTORY}/ca.pem")
    time.sleep(3)
    for outage_count in range(1, 6):
        leader = cluster.find_leader()
        killed = [voter for voter in cluster.voters if voter is not leader][:3]
        stop_members(killed)
        time.sleep(7)
        start_members(killed)
        wait_until(lambda: are_ready(cluster.members), "all members to be ready")
        time.sleep(9)
        require(producers.poll() is None and not read_lines("producers.log", "failed"), "a producer reported an error")
        copies = defaultdict(list)
        for event in map(json.loads, run_required(QUORLOG, "read", "--format", "jsonl", "--encoding", "text", *flags).splitlines()):
            copies[event["data_text"].strip()].append((event["offset"], event["request_id"]))
        duplicates = [item for item in copies.items() if len(item[1]) > 1]
        expect(not duplicates, f"after {outage_count} outages, {len(duplicates)} of {len(copies)} records are stored twice, such as {duplicates[:1]}")
    require(len(copies) > 10_000, f"only {len(copies)} records are stored")
    return f"{len(copies)} records are stored once, after {outage_count} outages"


run_case(check_records_are_stored_once)
