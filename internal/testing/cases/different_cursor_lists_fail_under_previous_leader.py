#!/usr/bin/env -S python3 -B
"""Steps: a gateway with --memory-limit 128MiB has a round trip of 100 ms to voters of v0.2.0. 60 clients each list the cursors with their own prefix at the same time.
Expected: all requests succeed.
With CONTROL=1 the voters run this release."""
import os

from harness import IS_CONTROL, QUORLOG, run_case
from lib_cursor_lists import expect_lists_succeed, start_cluster
from lib_partial_export import OLD_EXECUTABLE, OLD_RELEASE


def check_all_lists_succeed():
    cluster = start_cluster(is_delayed=True, voter_executable=QUORLOG if IS_CONTROL else os.path.abspath(OLD_EXECUTABLE))
    return expect_lists_succeed(cluster.gateways[0], lambda index: f"depot-{index}")


run_case(check_all_lists_succeed, revisions=[OLD_RELEASE])
