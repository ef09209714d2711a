#!/usr/bin/env -S python3 -B
"""Steps: a zone with two voters, a gateway and a follower is partitioned from the other members, and misses 40,000 events. The client reaches every member.
`quorlog read --servers FOLLOWER,ZONE_VOTERS,ZONE_GATEWAY,OTHER_VOTERS` with the default timeout streams from the healthy follower, which is then killed. Three voters and a gateway stay healthy.
Expected: read continues through a healthy voter and prints all events. CONTROL=1 leaves the partition out."""
import os
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, drop_packets, expect, require, run_case, stop_members
from lib_kafka import append_lines, create_cluster

EVENT_COUNT = 40000


def check_read():
    cluster = create_cluster(2, 2).start_until_ready()
    time.sleep(2)  # Gossip makes all members known.
    leader = cluster.find_leader()
    minority = [voter for voter in cluster.voters if voter is not leader][:2] + cluster.gateways[1:] + cluster.followers[1:]
    majority = [member for member in cluster.members if member not in minority]
    minority_ips, majority_ips = ("{ " + ", ".join(member.ip for member in members) + " }" for members in (minority, majority))
    if not IS_CONTROL:
        drop_packets(f"ip saddr {minority_ips} ip daddr {majority_ips}", f"ip saddr {majority_ips} ip daddr {minority_ips}")
    append_lines(cluster, "scans", (os.urandom(1000).hex() for _ in range(EVENT_COUNT)), "--timeout", "30s")
    servers = ",".join(member.address for member in cluster.followers[:1] + minority[:3] + [voter for voter in cluster.voters if voter in majority])
    reader = subprocess.Popen([QUORLOG, "read", "--servers", servers], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    require(all(reader.stdout.readline() for _ in range(1000)), "read ended before the fault")
    time.sleep(2)
    stop_members(cluster.followers[:1])
    start_time = time.monotonic()
    line_count = 1000 + sum(1 for _ in reader.stdout)
    summary = f"read exited with {reader.wait()} after {time.monotonic() - start_time:.1f} s and {line_count} of {EVENT_COUNT} events: {reader.stderr.read()}"
    expect(reader.returncode == 0 and line_count == EVENT_COUNT, summary)
    return summary


run_case(check_read)
