#!/usr/bin/env -S python3 -B
"""Steps: the log is trimmed. A Java producer's gateway is paused with unread batches, and new metadata sends the next batches to another gateway,
which refuses them. The paused gateway then stores its batches, and the producer's connection to it breaks before the responses arrive.
Expected: each record is acknowledged, and stored once and in order. With CONTROL=1 the log is not trimmed."""
import re
import signal
from pathlib import Path

from harness import IS_CONTROL, KAFKA_PORT, drop_packets, expect, poll_until, run_case, signal_members, stop_members, wait_until
from lib_java import read_reports, start_java_clients
from lib_kafka import create_cluster, create_topic, find_client_id, read_topic
from lib_trim import trim_log


def has_refused_sequence(gateway):
    return re.search(rb'quorlog_kafka_requests_total\{.*"(NOT_ENOUGH_REPLICAS|OUT_OF_ORDER_SEQUENCE_NUMBER|UNKNOWN_PRODUCER_ID)"\} [1-9]', gateway.send_request("/metrics")[1])


def check_java_producer():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    paused, other = cluster.gateways
    end_offset = max(other.append_events("old", 2))
    if not IS_CONTROL:
        trim_log(cluster, end_offset)
    create_topic(cluster, "scans", 1)
    name = find_client_id(paused)
    start_java_clients(cluster.gateways, "scans", f"client.id={name},metadata.max.age.ms=3000,request.timeout.ms=120000,delivery.timeout.ms=240000")
    wait_until(lambda: read_reports("acknowledged"), "the first acknowledgement")
    signal_members([paused], signal.SIGSTOP)
    # Rarely, the producer's Metadata waits at the paused gateway too, and no batch reaches the other.
    is_refused = bool(poll_until(lambda: has_refused_sequence(other), 40, 0.3))
    stored_count = len(read_topic(cluster, "scans"))
    drop_packets(f"ip saddr {paused.ip} tcp sport {KAFKA_PORT} ip length gt 80")
    signal_members([paused], signal.SIGCONT)
    is_stored = poll_until(lambda: len(read_topic(cluster, "scans")) > stored_count, 20, 0.3)
    stop_members([paused])
    Path("stop").touch()
    expect(poll_until(lambda: read_reports("finished"), 150), "the producer did not finish within 150 s")
    sequences = [int(value.rpartition("/")[2]) for value in read_topic(cluster, "scans")]
    sent_count = int(read_reports("finished")[0][0])
    expect(sequences == list(range(sent_count)), f"the log has {len(sequences)} records, of which {len(set(sequences))} differ; the producer sent {sent_count}")
    return f"the log has each of the {sent_count} records once and in order; {is_refused=}, {is_stored=}"


run_case(check_java_producer)
