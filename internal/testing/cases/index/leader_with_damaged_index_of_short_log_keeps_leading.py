#!/usr/bin/env -S python3 -B
"""Steps: a cluster with a log of under 4,096 batches has removed its oldest events from the voters' disks, and the archive then becomes
unavailable. The leader's request ID index is damaged, and a lookup finds that. The other four voters are healthy.
Expected: appends continue, at the latest after a transfer of leadership, so one is acknowledged within 30 s.
Control: the index is not damaged."""
import os

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, run_case, wait_until
from lib_design import append_random_events, get_local_start_offset


def check_appends_continue():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"])
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    append_random_events(gateway, "large", 16, 250 << 10)
    wait_until(lambda: all(get_local_start_offset(voter) > 4 for voter in cluster.voters), "the voters to remove events")
    cluster.transfer_leadership()  # The first leader still has every request ID in memory.
    os.rename("archive", "archive-unmounted")
    leader = cluster.find_leader()
    for path in [] if IS_CONTROL else leader.data_directory.glob("index/*.run"):
        with open(path, "r+b") as file:
            for position in range(0, path.stat().st_size, 4096):
                os.pwrite(file.fileno(), b"damaged!", position)
    gateway.send_request("/v1/requests/large-0-0")
    expect(gateway.try_append(30), f"no append is acknowledged within 30 s: {gateway.send_request('/v1/events', b'data', {'Idempotency-Key': 'last'})}; "
           f"the leader was {leader.name} and is {cluster.find_leader().name}; ready voters: {[voter.is_ready() for voter in cluster.voters]}")
    return "appends continue"


run_case(check_appends_continue)
