#!/usr/bin/env -S python3 -B
"""Steps: the log is trimmed. A Java producer's gateway is paused with two batches in its socket. The producer gives the first up at its delivery timeout,
and retries the second at another gateway, which stores it. The voters flush their index and restart, and the first gateway resumes.
In the variant request-ids the records have those instead, and there is neither a trim nor a restart.
Expected: the abandoned record is not stored after the later one. With CONTROL=1 there are no trim and no request IDs."""
import signal
import subprocess
import time

from harness import IS_CONTROL, VARIANT, are_ready, expect, poll_until, run_case, signal_members, start_members, stop_members, wait_until
from lib_java import start_java_clients
from lib_kafka import append_lines, create_cluster, create_topic, find_client_id, read_lines, read_topic
from lib_trim import trim_log

VARIANTS = ("trim", "request-ids")
REQUEST_TIMEOUT_SECONDS = 30
FILLER_EVENT_COUNT = 150_000  # The index writes its table to disk, so a restart does not replay the batch.


def check_order():
    cluster = create_cluster(gateway_count=2, voter_flags=["--index-memory", "16MiB"]).start_until_ready()
    paused, other = cluster.gateways
    end_offset = max(other.append_events("old", 2))
    if VARIANT == "trim" and not IS_CONTROL:
        trim_log(cluster, end_offset)
    create_topic(cluster, "scans", 1)
    timeout_ms = REQUEST_TIMEOUT_SECONDS * 1000
    settings = f"client.id={find_client_id(paused)},test.input=true,request.timeout.ms={timeout_ms},delivery.timeout.ms={timeout_ms + 4000},retry.backoff.ms=5000"
    if VARIANT == "request-ids" and not IS_CONTROL:
        settings += ",test.request.ids=true"
    producer = start_java_clients(cluster.gateways, "scans", settings, stdin=subprocess.PIPE, text=True, bufsize=1)
    print(file=producer.stdin)
    wait_until(lambda: read_lines("java.log", "acknowledged"), "the first acknowledgement")
    signal_members([paused], signal.SIGSTOP)
    print(file=producer.stdin)
    time.sleep(REQUEST_TIMEOUT_SECONDS - 5)
    print(file=producer.stdin)
    time.sleep(6)
    print(file=producer.stdin)  # The client notices the request's timeout when this record wakes it, and the first batch expires during its backoff.
    wait_until(lambda: len(read_lines("java.log", "acknowledged") + read_lines("java.log", "failed")) == 4, "the results of all batches")
    if VARIANT == "trim":
        append_lines(cluster, "telemetry", range(FILLER_EVENT_COUNT))
        stop_members(cluster.voters, signal.SIGTERM)
        start_members(cluster.voters)
    wait_until(lambda: are_ready([*cluster.voters, other]), "the other members to be ready")
    stored_count = len(read_topic(cluster, "scans"))
    signal_members([paused], signal.SIGCONT)
    poll_until(lambda: len(read_topic(cluster, "scans")) > stored_count, 10, 0.5)
    sequences = [int(value.rpartition("/")[2]) for value in read_topic(cluster, "scans")]
    expect(sequences == sorted(set(sequences)), f"the log has the records {sequences}")
    return f"the log has the records {sequences}; {len(read_lines('java.log', 'failed'))} failed"


run_case(check_order)
