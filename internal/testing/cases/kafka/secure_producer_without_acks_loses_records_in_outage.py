#!/usr/bin/env -S python3 -B
"""Steps: in a cluster with credentials, kcat sends 2 records a second with `acks=0`. Three voters are paused for 12 s, and then continue.
Expected (docs/kafka.md): a batch with `acks=0` waits for up to a minute, "also without a quorum", so every record is stored. With CONTROL=1 no voter is paused."""
import signal
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, expect, get_last_line, poll_until, require, run_case, signal_members, start_process, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_throttled_kafka import count_events, run_admin

RECORD_COUNT, PAUSE_INDEX, RESUME_INDEX = 40, 6, 30


def check_delivered_records_are_stored():
    cluster = SecureCluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    run_admin(cluster, "topics", "create", "payments", "--partitions", 1)
    settings = ["acks=0", "security.protocol=SASL_SSL", "sasl.mechanism=PLAIN", "sasl.username=depot", f"ssl.ca.location={ADMIN_DIRECTORY}/ca.pem",
                f"sasl.password={cluster.create_token('depot', '--scope', 'append')}"]
    producer = start_process("kcat.log", "kcat", "-b", gateway.kafka_address, "-P", "-E", "-t", "payments", *(f"-X{setting}" for setting in settings),
                             stdin=subprocess.PIPE, bufsize=0)
    for index in range(RECORD_COUNT):
        if index == PAUSE_INDEX:
            wait_until(lambda: count_events(cluster), "the first record")
        if index in (PAUSE_INDEX, RESUME_INDEX) and not IS_CONTROL:
            signal_members(cluster.voters[:3], signal.SIGSTOP if index == PAUSE_INDEX else signal.SIGCONT)
        producer.stdin.write(f"{index:08d}{'x' * 1000}\n".encode())
        time.sleep(0.5)
    wait_until(gateway.is_ready, "the gateway to be ready")
    producer.stdin.close()
    require(producer.wait(120) == 0 and "Delivery failed" not in Path("kcat.log").read_text(), "kcat reported a failure")
    poll_until(lambda: count_events(cluster) == RECORD_COUNT, 8, 1)
    stored_count = count_events(cluster)
    refusals = "\n".join(line for line in gateway.log_path.read_text().splitlines() if "refused a Kafka request" in line)
    expect(stored_count == RECORD_COUNT, f"kcat reported no failed delivery, and {stored_count} of its {RECORD_COUNT} records are stored; the gateway logged: {get_last_line(refusals)}")
    return "every record is stored"


run_case(check_delivered_records_are_stored)
