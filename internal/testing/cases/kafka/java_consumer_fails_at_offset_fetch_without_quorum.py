#!/usr/bin/env -S python3 -B
"""Steps: a Java consumer gets its assignment, and three voters are killed before it fetches its committed offsets. They restart once an OffsetFetch has failed.
Expected: `poll` throws no exception, and delivers the topic's record. With CONTROL=1 no voter is killed."""
import re
import subprocess

from harness import IS_CONTROL, expect, poll_until, run_case, start_members, stop_members, wait_until
from lib_java import read_reports, start_java_clients
from lib_kafka import append_lines, create_cluster, create_topic


def has_failed_offset_fetch(gateway):
    return re.search(rb'quorlog_kafka_requests_total\{api="OffsetFetch",error="\w*COORDINATOR\w*"\} [1-9]', gateway.send_request("/metrics")[1])


def check_java_consumer():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "scans", 1)
    append_lines(cluster, "scans", ["first"])
    settings = "client.id=billing,group.id=billing,test.input=true,auto.offset.reset=earliest,default.api.timeout.ms=400000"
    consumer = start_java_clients(cluster.gateways, "scans", settings, stdin=subprocess.PIPE, text=True, bufsize=1)
    wait_until(lambda: read_reports("waiting"), "the assignment")
    killed = [] if IS_CONTROL else cluster.voters[:3]
    stop_members(killed)
    print("\n" * 100, file=consumer.stdin)  # Later assignments do not wait.
    wait_until(lambda: IS_CONTROL or has_failed_offset_fetch(cluster.gateways[0]), "an OffsetFetch to fail")
    start_members(killed)
    expect(poll_until(lambda: read_reports("record"), 150), "the consumer got no record within 150 s")
    return "the consumer got the record"


run_case(check_java_consumer)
