#!/usr/bin/env -S python3 -B
"""Steps: a gateway with --memory-limit 128MiB has a round trip of 100 ms to the voters. The cluster is idle and has 1,200 cursors. 60 clients each send one
GET /v1/cursors?prefix=billing at the same time.
Expected: all requests succeed.
With CONTROL=1, the packets are not delayed. CURSOR_COUNT and VOTER_EXECUTABLE show the same with one cursor and voters of the previous release."""
import os

from harness import IS_CONTROL, QUORLOG, require, run_case
from lib_cursor_lists import expect_lists_succeed, start_cluster


def check_all_lists_succeed():
    cluster = start_cluster(not IS_CONTROL, os.environ.get("VOTER_EXECUTABLE", QUORLOG))
    for index in range(int(os.environ.get("CURSOR_COUNT", 1200))):
        connection = cluster.voters[0].create_connection()
        connection.request("PUT", f"/v1/cursors/billing-depot-{index:05}", b'{"next_offset": 0}')
        require(connection.getresponse().status < 300, "a cursor write failed")
        connection.close()
    return expect_lists_succeed(cluster.gateways[0], lambda _: "billing")


run_case(check_all_lists_succeed)
