#!/usr/bin/env -S python3 -B
"""Steps: a gateway with --memory-limit 128MiB has a round trip of 100 ms to the voters. The cluster is idle and has 1,200 cursors. 60 clients each send one
GET /v1/cursors?prefix=billing at the same time.
Expected: all requests succeed.
With CONTROL=1, the packets are not delayed."""
from harness import IS_CONTROL, run_case
from lib_cursor_lists import create_cursors, expect_lists_succeed, start_cluster


def check_all_lists_succeed():
    cluster = start_cluster(not IS_CONTROL)
    create_cursors(cluster.voters[0], (f"billing-depot-{index:05}" for index in range(1200)))
    return expect_lists_succeed(cluster.gateways[0], lambda _: "billing", 1200)


run_case(check_all_lists_succeed)
