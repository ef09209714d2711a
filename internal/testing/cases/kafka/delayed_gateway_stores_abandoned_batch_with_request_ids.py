#!/usr/bin/env -S python3 -B
"""Steps: a gateway accepts a Java producer's batch with request IDs, cannot pass it on, and is paused. The producer gives the batch up, and stores its successors
through another gateway in the same epoch. The first gateway then continues, before the batch's deadline of 5 s. A slow machine misses that deadline, and passes.
Expected: the abandoned record is not stored after the later ones. With CONTROL=1 the records have no request IDs."""
import signal
import subprocess
import time

from harness import IS_CONTROL, NATIVE_PORT, drop_packets, expect, poll_until, run_case, signal_members, stop_dropping_packets, wait_until
from lib_java import start_java_clients
from lib_kafka import create_cluster, create_topic, find_client_id, read_lines, read_topic
from lib_old_epoch import count_answers

APPEND_TIMEOUT_SECONDS = 5


def count_results():
    return len(read_lines("java.log", "acknowledged") + read_lines("java.log", "failed"))


def check_order():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    delayed = cluster.gateways[0]
    create_topic(cluster, "scans", 1)
    settings = f"client.id={find_client_id(delayed)},test.input=true,request.timeout.ms=1800,delivery.timeout.ms=2200,retry.backoff.ms=500,metadata.max.age.ms=200"
    producer = start_java_clients(cluster.gateways, "scans", settings + ",test.request.ids=true" * (not IS_CONTROL), stdin=subprocess.PIPE, text=True, bufsize=1)
    print(file=producer.stdin)
    wait_until(count_results, "the first result")
    answer_count = count_answers(delayed)
    drop_packets(f"ip saddr {delayed.ip} tcp dport {NATIVE_PORT}")
    print(file=producer.stdin)
    time.sleep(0.1)
    signal_members([delayed], signal.SIGSTOP)
    # The successor must have its sequence when the abandoned batch expires, or Java takes a new epoch.
    for delay_seconds in (1.5, 0.25):
        time.sleep(delay_seconds)
        print(file=producer.stdin)
    wait_until(lambda: count_results() == 4, "the results of all records")
    stop_dropping_packets()
    signal_members([delayed], signal.SIGCONT)
    poll_until(lambda: count_answers(delayed) > answer_count, APPEND_TIMEOUT_SECONDS)
    sequences = [int(value.rpartition("/")[2]) for value in read_topic(cluster, "scans")]
    expect(sequences == sorted(sequences), f"the log has the records {sequences}")
    return f"the log has the records {sequences}"


run_case(check_order)
