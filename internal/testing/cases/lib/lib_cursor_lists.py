"""Concurrent lists of cursors on a small gateway that is far from the voters."""
import collections
import json

from harness import are_ready, expect, require, start_members, wait_until
from lib_delay import delay_connections
from lib_guards import run_in_threads
from lib_kafka import create_cluster
from lib_reads import send_timed_request

CLIENT_COUNT = 60
ONE_WAY_DELAY_SECONDS = 0.05


def start_cluster(is_delayed):
    cluster = create_cluster(gateway_count=1)
    gateway = cluster.gateways[0]
    gateway.flags += ["--memory-limit", "128MiB"]
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")
    if is_delayed:
        delay_connections(gateway, cluster.voters, ONE_WAY_DELAY_SECONDS)
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    return cluster


def create_cursors(member, names):
    connection = member.create_connection()
    for name in names:
        connection.request("PUT", f"/v1/cursors/{name}?if_version=0", b'{"next_offset": 0}')
        response = connection.getresponse()
        require(response.status < 300, f"a cursor write failed: {response.read()}")
        response.read()
    connection.close()


def expect_lists_succeed(gateway, get_prefix, cursor_count):
    """get_prefix takes the index of a client. Return a summary."""
    results = run_in_threads(lambda index: send_timed_request(gateway, f"/v1/cursors?prefix={get_prefix(index)}", 15), range(CLIENT_COUNT))
    failures = collections.Counter((status_code, body[:220]) for status_code, body, _ in results if status_code != 200)
    expect(not failures, f"{failures.total()} of {CLIENT_COUNT} requests failed: {dict(failures)}")
    counts = {len(json.loads(body)["cursors"]) for _, body, _ in results}
    expect(counts == {cursor_count}, f"the lists have {counts} cursors, expected {cursor_count}")
    return f"all requests succeeded within {max(duration for _, _, duration in results):.2f} s"
