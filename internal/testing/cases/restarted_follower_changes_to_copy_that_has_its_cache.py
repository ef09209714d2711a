#!/usr/bin/env -S python3 -B
"""Steps: a follower's --join has two production voters and an address that now belongs to a test copy. The copy is taken while the follower is stopped,
so it has the last batch of the follower's cache. The follower starts while those two voters are down, and production continues. The voters return.
Expected: the follower shows no event of the copy.
Control: the two voters keep running."""
import time

from harness import IS_CONTROL, are_ready, expect, poll_until, run_case, start_members, wait_until
from lib_known import describe_warnings, read_page
from lib_minority_seed import restart_follower_beside_copy, restart_if_disputed


def check_follower_keeps_its_cluster():
    cluster, follower, acknowledged = restart_follower_beside_copy()
    time.sleep(6)
    if not IS_CONTROL:
        start_members(cluster.voters[:2])
    wait_until(lambda: are_ready(cluster.voters), "all production voters to be ready")
    time.sleep(10)
    if not (shown := poll_until(lambda: read_page(follower, "from=10&limit=10"), 10)):
        restart_if_disputed(follower)
        shown = poll_until(lambda: read_page(follower, "from=10&limit=10"), 15)
    expect(shown, "the follower serves no event")
    expect(shown.items() <= acknowledged.items(), f"the follower shows {shown.get(10)} at offset 10, expected {acknowledged[10]}; warnings: {describe_warnings([follower])}")
    return f"the follower returned {len(shown)} production events"


run_case(check_follower_keeps_its_cluster)
