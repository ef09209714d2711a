#!/usr/bin/env -S python3 -B
"""Steps: a follower has two voters in --join. It is stopped while the log grows by more than --local-window. One of those two voters is down,
and so is the archive, when the follower starts again.
Expected: the follower serves the newest events within 25 s. While the archive is down, only reads of removed events fail.
Variants: in archive_returns the archive returns 10 s after that start, when the voters have replied that they cannot read the follower's last batch.
Control: both voters in --join run; in archive_returns the archive stays up instead."""
import os
import signal
import time

from harness import IS_CONTROL, VARIANT, Cluster, create_archive_flags, expect, list_warnings, poll_until, require, run_case, stop_members, wait_until
from lib_known import read_page, start_follower

VARIANTS = ("archive_stays_down", "archive_returns")


def check_follower_joins():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"]).start_until_ready()
    follower, voter = cluster.add_member("follower"), cluster.voters[4]
    start_follower(follower, cluster.voters[:2])
    acknowledged = voter.append_events("before", 5)
    wait_until(lambda: read_page(follower, "limit=1000") == acknowledged, "the follower to serve the events")
    time.sleep(2)
    stop_members([follower], signal.SIGTERM)
    for index in range(120):
        require(voter.try_append(10, f"large-{index}", os.urandom(200_000)), "an append failed")
    wait_until(lambda: all(voter.get_status().get("archive", {}).get("local_start_offset", 0) > 20 for voter in cluster.voters), "the removal of old segments")
    if VARIANT == "archive_stays_down" or not IS_CONTROL:
        os.rename("archive", "unmounted-archive")
    if VARIANT == "archive_returns" or not IS_CONTROL:
        stop_members(cluster.voters[:1])
    receipt = voter.append_events("newest", 1)
    start_follower(follower, cluster.voters[:2])
    if VARIANT == "archive_returns":
        time.sleep(10)
        if not IS_CONTROL:
            os.rename("unmounted-archive", "archive")
    expect(poll_until(lambda: read_page(follower, f"from={min(receipt)}") == receipt, 25),
           f"the follower does not serve the newest event after 25 s; ready: {follower.is_ready()}; warnings: {list_warnings([follower])}")
    return "the follower serves the newest event"


run_case(check_follower_joins)
