#!/usr/bin/env -S python3 -B
"""Steps: a gateway with --memory-limit 128MiB has a round trip of 100 ms to the voters. 60 clients each list 200 cursors with long names, under their own prefix, at the same time.
Expected: all requests succeed.
With CONTROL=1, the packets are not delayed."""
from harness import IS_CONTROL, run_case
from lib_cursor_lists import create_cursors, expect_lists_succeed, start_cluster

COMMON_PREFIX = "depot-" + "x" * 200


def check_all_lists_succeed():
    cluster = start_cluster(not IS_CONTROL)
    create_cursors(cluster.voters[0], (f"{COMMON_PREFIX}-{index:03}" for index in range(200)))
    return expect_lists_succeed(cluster.gateways[0], lambda index: COMMON_PREFIX[:-index - 1], 200)


run_case(check_all_lists_succeed)
