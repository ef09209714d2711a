#!/usr/bin/env -S python3 -B
"""Steps: a trim removes the last batch of an idle Java producer, and the voters restart, which frees its request ID. The producer's gateway is paused
with the next batch in its socket, so the producer retries that at another one. While that one waits for the predecessor, the first resumes and stores the batch.
Expected: that record and the next are acknowledged, and stored once. With CONTROL=1 the log is not trimmed."""
import signal
import subprocess
import time

from harness import IS_CONTROL, KAFKA_PORT, are_ready, expect, poll_until, run_case, run_required, signal_members, start_members, stop_members, wait_until
from lib_java import read_reports, start_java_clients
from lib_kafka import create_cluster, create_topic, find_client_id, read_topic
from lib_trim import trim_log

PREDECESSOR_TIMEOUT_SECONDS = 5


def check_java_producer():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    create_topic(cluster, "scans", 1)
    paused = cluster.gateways[0]
    settings = f"client.id={find_client_id(paused)},test.input=true,request.timeout.ms=20000,delivery.timeout.ms=240000"
    producer = start_java_clients(cluster.gateways, "scans", settings, stdin=subprocess.PIPE, text=True, bufsize=1)
    print(file=producer.stdin)
    wait_until(lambda: read_reports("acknowledged"), "the first acknowledgement")
    start_offset = max(paused.append_events("later", 2))
    if not IS_CONTROL:
        trim_log(cluster, start_offset)
    stop_members(cluster.voters)
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.members), "all members to be ready")
    signal_members([paused], signal.SIGSTOP)
    print(file=producer.stdin)
    has_timed_out = bool(poll_until(lambda: "CLOSE-WAIT" in run_required("ss", "-Htn", "src", paused.ip, "sport", KAFKA_PORT), 40, 0.3))
    time.sleep(PREDECESSOR_TIMEOUT_SECONDS / 2)
    signal_members([paused], signal.SIGCONT)
    expect(poll_until(lambda: len(read_reports("acknowledged")) == 2, 150), "the retried record was not acknowledged")
    print(file=producer.stdin)
    expect(poll_until(lambda: len(read_reports("acknowledged")) == 3, 150), "the next record was not acknowledged")
    sequences = [int(value.rpartition("/")[2]) for value in read_topic(cluster, "scans")]
    expect(sequences == [0] * IS_CONTROL + [1, 2], f"the log has the records {sequences}")
    return f"the log has the records {sequences}; {has_timed_out=}"


run_case(check_java_producer)
