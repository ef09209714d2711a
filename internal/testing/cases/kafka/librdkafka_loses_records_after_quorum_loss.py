#!/usr/bin/env -S python3 -B
"""Steps: in a cluster with credentials, an idempotent librdkafka producer sends 4 KB records with `quorlog-request-id` over a link of 256 kbit/s.
Its gateway is cut off from the voters for 9 s, up to three times. The producer retries its five batches in order. While the gateway's token lease has expired,
it refuses a batch without noting that in the producer's run. When the lease returns between two of the batches, it stores and acknowledges the
later one, and librdkafka takes that for an acknowledgement of the earlier ones too.
CONFLUENT_PYTHON names an interpreter that has confluent-kafka; the default is python3.
Expected: every record that is reported as delivered is in the log, in order.
With CONTROL=1, the records have no request ID header."""
import base64
import json
import os
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path

from harness import (IS_CONTROL, KAFKA_PORT, QUORLOG, allocate_ip, are_ready, drop_packets, expect, run_case, run_required, start_process,
                     stop_dropping_packets, wait_until)
from lib_kafka import create_cluster, read_lines, run_cli

LINK_BYTES_PER_SECOND = 32_000
ADMIN_FLAGS = ["--credentials", "credentials/admin"]
PRODUCER = """
import itertools, sys, time
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "enable.idempotence": True, "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN",
                     "ssl.ca.location": "credentials/admin/ca.pem", "sasl.username": "depot", "sasl.password": open("token").read().strip()})
for index in itertools.count():
    key = f"payment-{index}"
    producer.produce("payments", b"x" * 4000, key, headers=[("quorlog-request-id", key)] if sys.argv[2] == "ids" else [],
                     on_delivery=lambda error, message: print("failed" if error else "delivered", message.key().decode(), flush=True))
    time.sleep(0.4)
    producer.poll(0)
"""


def forward_bytes(source, destination, bytes_per_second):
    try:
        while data := source.recv(1024):
            time.sleep(len(data) / bytes_per_second)
            destination.sendall(data)
    except OSError:
        pass
    source.close()
    destination.close()


def serve_slow_link(listener, gateway):
    while True:
        client, upstream = listener.accept()[0], socket.create_connection((gateway.ip, KAFKA_PORT))
        threading.Thread(target=forward_bytes, args=(client, upstream, LINK_BYTES_PER_SECOND), daemon=True).start()
        threading.Thread(target=forward_bytes, args=(upstream, client, float("inf")), daemon=True).start()


def start_secure_cluster(link_ip):
    cluster = create_cluster(gateway_count=1)
    gateway = cluster.gateways[0]
    run_required(QUORLOG, "init", "--dir", "credentials", "--hosts", link_ip, "--gateways", f"{gateway.name}={gateway.ip}",
                 "--voters", ",".join(f"{voter.name}={voter.ip}" for voter in cluster.voters))
    for member in cluster.members:
        member.flags += ["--credentials", f"credentials/members/{member.name}"]
        member.tls_context = ssl.create_default_context(cafile="credentials/admin/ca.pem")
    gateway.flags += ["--kafka-advertise", f"{link_ip}:{KAFKA_PORT}"]
    threading.Thread(target=serve_slow_link, args=(socket.create_server((link_ip, KAFKA_PORT)), gateway), daemon=True).start()
    return cluster.start_until_ready()


def wait_for_deliveries(record_count):
    expected_count = len(read_lines("producer.log", "delivered")) + record_count
    wait_until(lambda: len(read_lines("producer.log", "delivered")) >= expected_count, f"{record_count} more delivery reports")


def check_delivered_records_are_stored():
    link_ip = allocate_ip()
    cluster = start_secure_cluster(link_ip)
    run_cli(cluster, "topics", "create", "payments", "--partitions", 1, *ADMIN_FLAGS)
    Path("token").write_text(run_cli(cluster, "token", "create", "--name", "depot", "--scope", "append", *ADMIN_FLAGS))
    start_process("producer.log", os.environ.get("CONFLUENT_PYTHON") or "python3", "-c", PRODUCER, f"{link_ip}:{KAFKA_PORT}",
                  "none" if IS_CONTROL else "ids", stderr=subprocess.DEVNULL)
    wait_for_deliveries(3)
    gateway_ip, voter_ips = cluster.gateways[0].ip, ", ".join(voter.ip for voter in cluster.voters)
    for outage_number in (1, 2, 3):
        drop_packets(f"ip saddr {gateway_ip} ip daddr {{ {voter_ips} }}", f"ip daddr {gateway_ip} ip saddr {{ {voter_ips} }}")
        time.sleep(9)
        stop_dropping_packets()
        wait_until(lambda: are_ready(cluster.members), "all members to be ready")
        wait_for_deliveries(45)
        delivered = read_lines("producer.log", "delivered")
        lines = run_cli(cluster, "read", "--topic", "payments", "--format", "jsonl", *ADMIN_FLAGS).splitlines()
        stored = [base64.b64decode(json.loads(line)["key"]).decode() for line in lines]
        missing = [key for key in delivered if key not in set(stored)]
        expect(not missing, f"after outage {outage_number}, {len(missing)} of {len(delivered)} records that were reported as delivered are not in the log: "
                            f"{missing[:1]} to {missing[-1:]}")
        expect(stored == sorted(stored, key=lambda key: int(key.split("-")[1])), f"after outage {outage_number}, the log is out of order")
    return f"all {len(delivered)} delivered records are in the log"


run_case(check_delivered_records_are_stored)
