#!/usr/bin/env -S python3 -B
"""Steps: the voters' fdatasync takes 10 ms, and a gateway runs with --client-window 64KiB. One librdkafka producer uploads records with
`quorlog-request-id` and acks=0 through it, and stays connected. There is no fault and no other client.
Expected (docs/kafka.md): the gateway retries after overload, so every record is stored, in order. With CONTROL=1 the window is the default."""
from pathlib import Path

from harness import IS_CONTROL, run_case
from lib_kafka import create_cluster
from lib_refused_upload import expect_complete_upload, start_producers
from lib_slow_disk import create_slow_disk_executable

TOPICS, RECORD_COUNT = ["scans"], 6000


def check_upload_completes():
    cluster, executable = create_cluster(gateway_count=1), create_slow_disk_executable()
    for voter in cluster.voters:
        voter.executable = executable
    if not IS_CONTROL:
        cluster.gateways[0].flags += ["--client-window", "64KiB"]
    cluster.start_until_ready()
    start_producers(cluster, TOPICS, RECORD_COUNT)
    Path("start").touch()
    return expect_complete_upload(cluster, TOPICS, RECORD_COUNT)


run_case(check_upload_completes)
