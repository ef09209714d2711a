#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail` with the default timeout has 3 followers of one zone and all five voters in --servers. That zone is cut off from the voters, and the client still reaches every member.
The cluster keeps its quorum, and an event is appended.
Expected: the tail moves to a voter and prints the event.
With CONTROL=1 the followers are killed instead. FOLLOWER_COUNT and TAIL_TIMEOUT change the defaults."""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, drop_packets, expect, poll_until, run_case, start_process, stop_members, wait_until

FOLLOWER_COUNT = int(os.environ.get("FOLLOWER_COUNT", 3))
TIMEOUT_FLAGS = ["--timeout", os.environ["TAIL_TIMEOUT"]] if "TAIL_TIMEOUT" in os.environ else []


def check_tail_moves():
    cluster = Cluster()
    followers = [cluster.add_member("follower", f"follower-{index}") for index in range(FOLLOWER_COUNT)]
    cluster.start_until_ready()
    cluster.voters[1].append_events("before", 1)
    servers = ",".join(member.address for member in [*followers, *cluster.voters])
    tail = start_process("tail.log", QUORLOG, "tail", "--from", 0, "--servers", servers, *TIMEOUT_FLAGS)
    read_output = Path("tail.log").read_text
    wait_until(lambda: "before-0" in read_output(), "the first event")
    if IS_CONTROL:
        stop_members(followers)
    else:
        # The client's source address, 127.0.0.1, is in neither set.
        zone, voters = ("{" + ",".join(member.ip for member in members) + "}" for members in (followers, cluster.voters))
        drop_packets(f"ip saddr {zone} ip daddr {voters}", f"ip saddr {voters} ip daddr {zone}")
    start_time = time.monotonic()
    cluster.voters[1].append_events("after", 1)
    poll_until(lambda: "after-0" in read_output() or tail.poll() is not None, 60)
    summary = f"after {time.monotonic() - start_time:.0f} s the tail has exit code {tail.poll()} and output {read_output()!r}"
    expect("after-0" in read_output(), summary)
    return summary


run_case(check_tail_moves)
