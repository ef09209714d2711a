#!/usr/bin/env -S python3 -B
"""Steps: kcat sends 2 records a second with `acks=0` to a cluster with credentials. Three voters are paused for 12 s, and then continue.
Expected (docs/kafka.md: "With `acks=0`, a batch waits ... for up to a minute each, also without a quorum"): kcat reports a failure, or every record is stored.
Control: the cluster has no credentials."""
import signal
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, are_ready, expect, poll_until, run_case, run_required, signal_members, start_process, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_kafka import create_cluster

RECORD_COUNT = 36


def check_delivered_records_are_stored():
    cluster = (create_cluster(gateway_count=1) if IS_CONTROL else SecureCluster()).start_until_ready()
    admin_flags, settings = ["--servers", cluster.servers], ["acks=0"]
    if not IS_CONTROL:
        admin_flags += ["--credentials", ADMIN_DIRECTORY]
        settings += ["security.protocol=SASL_SSL", "sasl.mechanism=PLAIN", "sasl.username=depot", f"ssl.ca.location={ADMIN_DIRECTORY}/ca.pem",
                     f"sasl.password={cluster.create_token('depot', '--scope', 'append')}"]
    run_required(QUORLOG, "topics", "create", "scans", "--partitions", 1, *admin_flags)
    producer = start_process("kcat.log", "kcat", "-b", cluster.gateways[0].kafka_address, "-P", "-E", "-t", "scans",
                             *[argument for setting in settings for argument in ("-X", setting)], stdin=subprocess.PIPE, bufsize=0)

    def count_records():
        return len(set(run_required(QUORLOG, "read", "--topic", "scans", *admin_flags).splitlines()))

    for index in range(RECORD_COUNT):
        if index == 6:
            wait_until(count_records, "the first record")
        if index in (6, 30):
            signal_members(cluster.voters[:3], signal.SIGSTOP if index == 6 else signal.SIGCONT)
        producer.stdin.write(f"{index:08d}{'x' * 1000}\n".encode())
        time.sleep(0.5)
    wait_until(lambda: are_ready(cluster.members), "all members to be ready")
    poll_until(lambda: count_records() > RECORD_COUNT - 3, 5, 1)
    producer.stdin.close()
    if producer.wait(120) or "Delivery failed" in open("kcat.log").read():
        return "kcat reported a failure"
    poll_until(lambda: count_records() == RECORD_COUNT, 5, 1)
    expect(count_records() == RECORD_COUNT, f"kcat exited 0 and reported no failed delivery, and {count_records()} of its {RECORD_COUNT} records are stored")
    return "every record is stored"


run_case(check_delivered_records_are_stored)
