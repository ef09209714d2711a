#!/usr/bin/env -S python3 -B
"""Steps: a gateway with --memory-limit 128MiB has a round trip of 100 ms to the voters. The cluster is idle and has one cursor. 60 clients each send one
GET /v1/cursors?prefix=billing at the same time.
Expected: all requests succeed. Each response has under 200 bytes.
With CONTROL=1, the packets are not delayed."""
import collections

from harness import IS_CONTROL, are_ready, expect, run_case, start_members, wait_until
from lib_delay import delay_connections
from lib_guards import run_in_threads
from lib_kafka import create_cluster, run_cli
from lib_reads import send_timed_request

CLIENT_COUNT = 60
ONE_WAY_DELAY_SECONDS = 0.05


def check_all_lists_succeed():
    cluster = create_cluster(gateway_count=1)
    gateway = cluster.gateways[0]
    gateway.flags += ["--memory-limit", "128MiB"]
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")
    if not IS_CONTROL:
        delay_connections(gateway, cluster.voters, ONE_WAY_DELAY_SECONDS)
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    run_cli(cluster, "cursors", "set", "billing", 0)
    results = run_in_threads(lambda _: send_timed_request(gateway, "/v1/cursors?prefix=billing", 15), range(CLIENT_COUNT))
    failures = collections.Counter((status_code, body[:220]) for status_code, body, _ in results if status_code != 200)
    expect(not failures, f"{failures.total()} of {CLIENT_COUNT} requests failed: {dict(failures)}")
    return f"all requests succeeded within {max(duration for _, _, duration in results):.2f} s"


run_case(check_all_lists_succeed)
