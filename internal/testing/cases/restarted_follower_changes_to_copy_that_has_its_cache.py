#!/usr/bin/env -S python3 -B
"""Steps: a follower's --join has two production voters and an address that now belongs to a test copy. The copy is taken while the follower is stopped,
so it has the last batch of the follower's cache. The follower starts while those two voters are down, and production continues. The voters return.
Expected: the follower shows no event of the copy.
Control: the two voters keep running."""
import signal
import time

from harness import IS_CONTROL, Cluster, are_ready, expect, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import create_cold_copy, describe_warnings, read_page, start_follower


def check_follower_keeps_its_cluster():
    cluster = Cluster().start_until_ready()
    follower = cluster.create_replacement(cluster.voters[0])
    follower.name = "follower"
    start_follower(follower, cluster.voters[:2])
    acknowledged = cluster.voters[4].append_events("common", 10)
    wait_until(lambda: read_page(follower, "limit=1000") == acknowledged, "the follower to serve the production events")
    time.sleep(2)
    stop_members([follower], signal.SIGTERM)
    copy = create_cold_copy(cluster).start_until_ready()
    copy.voters[0].append_events("load-test", 20)
    cluster.start_until_ready()
    if not IS_CONTROL:
        stop_members(cluster.voters[:2])
    acknowledged |= cluster.voters[4].append_events("payment", 10)
    start_follower(follower, [*cluster.voters[:2], copy.voters[0]])
    time.sleep(6)
    if not IS_CONTROL:
        start_members(cluster.voters[:2])
    wait_until(lambda: are_ready(cluster.voters), "all production voters to be ready")
    time.sleep(10)
    shown = poll_until(lambda: read_page(follower, "from=10&limit=10"), 10) or {}
    expect(shown.items() <= acknowledged.items(), f"the follower shows {shown.get(10)} at offset 10, expected {acknowledged[10]}; warnings: {describe_warnings([follower])}")
    return f"the follower returned {len(shown)} production events"


run_case(check_follower_keeps_its_cluster)
