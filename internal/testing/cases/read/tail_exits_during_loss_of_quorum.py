#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --timeout 3s` runs through the voters, a follower and a gateway, and with a cursor into a pipe. All voters are killed, and two restart at once.
The others restart after 16 s, and an event is appended.
Expected: each tail waits while members answer that they have no leader, and prints the event."""
import subprocess
import time
from pathlib import Path

from harness import QUORLOG, Cluster, expect, poll_until, run_case, start_members, start_process, stop_members, wait_until

OUTAGE_SECONDS = 16


def check_tails_continue():
    cluster = Cluster()
    follower, gateway = cluster.add_member("follower"), cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("before", 1)
    tails = {Path(f"tail-{name}.log"): start_process(f"tail-{name}.log", QUORLOG, "tail", "--from", 0, "--timeout", "3s", "--servers", servers)
             for name, servers in {"voters": cluster.servers, "follower": follower.address, "gateway": gateway.address}.items()}
    piped = start_process("errors.log", QUORLOG, "tail", "--cursor", "billing", "--save-on-read", "--timeout", "3s", "--servers", cluster.servers, stdout=subprocess.PIPE)
    start_process("tail-pipe.log", "cat", stdin=piped.stdout)
    tails[Path("tail-pipe.log")] = piped
    wait_until(lambda: all("before-0" in output.read_text() for output in tails), "the first event")
    stop_members(cluster.voters)
    start_members(cluster.voters[:2])
    time.sleep(OUTAGE_SECONDS)
    start_members(cluster.voters[2:])
    wait_until(gateway.is_ready, "the quorum to return")
    gateway.append_events("after", 1)
    poll_until(lambda: all("after-0" in output.read_text() or tail.poll() is not None for output, tail in tails.items()), 60)
    for output, tail in tails.items():
        expect("after-0" in output.read_text(), f"{output} has {output.read_text()!r}, and its tail has exit code {tail.poll()}")
    wait_until(lambda: gateway.get_json("/v1/cursors/billing")["next_offset"] == 1 or piped.poll() is not None, "the cursor to advance")
    expect(piped.poll() is None, f"the tail with a cursor exited: {Path('errors.log').read_text()}")
    return "all tails continued"


run_case(check_tails_continue)
