#!/usr/bin/env -S python3 -B
"""Steps: a follower has served 10 production events to an HTTP reader. Its --join has two production voters, and a third address that now belongs
to a staging cluster. The two voters are down, while production continues with the other three. The follower restarts on its data directory with the
same flags, and the two voters return. The reader continues at its next_offset.
Expected: the reader gets no staging event. The follower's cache names the production cluster, and only one address of three says otherwise.
Control: the two voters keep running."""
import signal
import time

from harness import IS_CONTROL, Cluster, are_ready, expect, poll_until, run_case, start_members, start_process, stop_members, wait_until
from lib_known import describe_warnings, read_page


def start_follower(follower, join_members):
    follower.process = start_process(follower.log_path, follower.executable, "serve", "--role", "follower", "--name", follower.name, "--listen",
                                     follower.address, "--data-dir", follower.data_directory, "--join", ",".join(member.address for member in join_members))


def check_follower_keeps_its_cluster():
    cluster, staging = Cluster().start_until_ready(), Cluster("staging").start_until_ready()
    staging.voters[0].append_events("staging", 30)
    follower, join_members = cluster.add_member("follower"), [*cluster.voters[:2], staging.voters[0]]
    start_follower(follower, join_members)
    wait_until(follower.is_ready, "the follower to be ready")
    acknowledged = cluster.voters[4].append_events("payment", 10)
    wait_until(lambda: read_page(follower, "limit=1000") == acknowledged, "the follower to serve the production events")
    time.sleep(2)
    stop_members([follower], signal.SIGTERM)
    if not IS_CONTROL:
        stop_members(cluster.voters[:2])
    acknowledged |= cluster.voters[4].append_events("later-payment", 10)
    start_follower(follower, join_members)
    time.sleep(5)
    if not IS_CONTROL:
        start_members(cluster.voters[:2])
    wait_until(lambda: are_ready(cluster.voters), "all production voters to be ready")
    time.sleep(10)
    shown = poll_until(lambda: read_page(follower, "from=10&limit=10"), 10) or {}
    expect(shown.items() <= acknowledged.items(), f"10 s after the voters returned, the follower shows {shown.get(10)} at offset 10, expected "
           f"{acknowledged[10]}; ready: {follower.is_ready()}; warnings: {describe_warnings([follower])}")
    return f"the follower returned {len(shown)} production events"


run_case(check_follower_keeps_its_cluster)
