#!/usr/bin/env -S python3 -B
"""Steps: four librdkafka producers upload records with `quorlog-request-id` and acks=0 through a gateway with default flags, and stay connected.
For the first 3 s, the gateway's link to the voters carries 500 KB/s, so it refuses some appends as overloaded.
Expected (docs/kafka.md): the gateway retries after overload, so every record is stored, in order. With CONTROL=1 the link is never slow."""
import contextlib
import socket
import threading
import time
from pathlib import Path

import lib_delay
from harness import IS_CONTROL, are_ready, run_case, start_members, wait_until
from lib_kafka import create_cluster
from lib_refused_upload import count_events, expect_complete_upload, start_producers

TOPICS, RECORD_COUNT = [f"scans-{number}" for number in range(4)], 8000
SLOW_LINK_SECONDS, SLOW_BYTES_PER_SECOND = 3, 500_000
is_link_slow = threading.Event()


def forward_with_rate_limit(source, target, _):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := source.recv(16384):
            target.sendall(chunk)
            if is_link_slow.is_set():
                time.sleep(len(chunk) / SLOW_BYTES_PER_SECOND)
    target.close()


def check_upload_completes():
    cluster = create_cluster(gateway_count=1)
    gateway = cluster.gateways[0]
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters")
    lib_delay.forward_with_delay = forward_with_rate_limit
    lib_delay.delay_connections(gateway, cluster.voters, 0)
    start_members([gateway])
    wait_until(gateway.is_ready, "the gateway")
    start_producers(cluster, TOPICS, RECORD_COUNT)
    if not IS_CONTROL:
        is_link_slow.set()
    Path("start").touch()
    wait_until(lambda: count_events(cluster), "the first record")
    time.sleep(SLOW_LINK_SECONDS)
    is_link_slow.clear()
    return expect_complete_upload(cluster, TOPICS, RECORD_COUNT)


run_case(check_upload_completes)
