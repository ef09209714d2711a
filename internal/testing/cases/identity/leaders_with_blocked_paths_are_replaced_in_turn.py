#!/usr/bin/env -S python3 -B
"""Steps: three times in a row, the host of the current leader gets a fault that heartbeats pass: it drops the large packets that
it sends, then those that it receives, and then all packets to its port 7400. Each fault is repaired before the next.
Expected: each time, an append of 3,000 bytes is acknowledged, and a warning of the new leader names the faulty voter until the repair."""
import os

from harness import HTTP_PORT, NATIVE_PORT, Cluster, drop_packets, expect, poll_until, run_case, run_required, stop_dropping_packets


def is_named_by_leader(cluster, voter):
    return any(voter.name in warning and "MTU" in warning for warning in cluster.find_leader().get_status().get("warnings", []))


def check_replacements():
    run_required("ip", "link", "set", "lo", "mtu", "1500")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    for match in (f"ip saddr HOST th sport != {HTTP_PORT} meta length > 1450", "ip daddr HOST meta length > 1450", f"ip daddr HOST tcp dport {NATIVE_PORT}"):
        faulty = cluster.find_leader()
        rule = match.replace("HOST", faulty.ip)
        drop_packets(rule)
        expect(gateway.try_append(30, data=os.urandom(3000)), f"no append was acknowledged within 30 s of `{rule} drop`")
        expect(poll_until(lambda: cluster.find_leader() is not faulty and is_named_by_leader(cluster, faulty), 30),
               f"no other leader names {faulty.name} within 30 s of `{rule} drop`")
        stop_dropping_packets()
        expect(poll_until(lambda: not is_named_by_leader(cluster, faulty), 30), f"the leader still names {faulty.name} 30 s after its repair")
    return "three leaders were replaced and named"


run_case(check_replacements)
