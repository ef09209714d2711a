#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --servers VOTERS` runs in a cluster with 8 followers. The followers lose their links to the voters, but clients
still reach every member. Appends continue. With CONTROL=1, the cluster has 2 followers.
Expected: the tail leaves the followers that are cut off and prints the new events through its healthy configured servers within 70 s."""
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, drop_packets, expect, get_last_line, poll_until, run_case, start_process, wait_until

TIMEOUT_SECONDS = 70


def check_tail_continues():
    cluster = Cluster()
    followers = [cluster.add_member("follower", f"follower-{number}") for number in range(2 if IS_CONTROL else 8)]
    cluster.start_until_ready()
    voter, output = cluster.voters[0], Path("tail.log")
    voter.append_events("before", 3)
    time.sleep(2)  # Gossip makes all followers known.
    tail = start_process(output, QUORLOG, "tail", "--from", "0", "--servers", cluster.servers, "--timeout", "30s")
    wait_until(lambda: "before-2" in output.read_text(), "the tail to print the first events")
    follower_ips, voter_ips = (f"{{ {', '.join(member.ip for member in members)} }}" for members in (followers, cluster.voters))
    drop_packets(f"ip saddr {follower_ips} ip daddr {voter_ips}", f"ip saddr {voter_ips} ip daddr {follower_ips}")
    start_time = time.monotonic()
    voter.append_events("after", 3)

    def has_tail_ended_or_advanced():
        voter.try_append(0)
        return "after-2" in output.read_text() or tail.poll() is not None
    poll_until(has_tail_ended_or_advanced, TIMEOUT_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    expect("after-2" in output.read_text(), f"the tail printed none of {voter.get_status().get('end_offset', 3) - 3} new events in {elapsed_seconds:.0f} s; "
                                            f"its exit code is {tail.poll()}, and its last line is {get_last_line(output.read_text())!r}")
    return f"the tail continued after {elapsed_seconds:.1f} s"


run_case(check_tail_continues)
