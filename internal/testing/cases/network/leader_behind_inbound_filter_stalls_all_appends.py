#!/usr/bin/env -S python3 -B
"""Steps: a packet filter on the leader's host starts to drop TCP packets to its port 7400, as after a wrong firewall rule. The connections
that the leader itself has dialed still work. The other four voters and the gateway are healthy and reach each other.
Expected: one faulty host does not stall every producer. The gateway reaches the leader through a voter that hears it, or
the other voters elect a leader, so an append is acknowledged within 60 s.
With CONTROL=1 the filter is on a voter that does not lead."""
import time

from harness import IS_CONTROL, NATIVE_PORT, QUORLOG, Cluster, drop_packets, expect, run_case, run_command
from lib_voters import describe_voters, measure_seconds


def check_appends_resume():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("scan", 5)
    leader = cluster.find_leader()
    filtered = next(voter for voter in cluster.voters if voter is not leader) if IS_CONTROL else leader
    drop_packets(f"ip daddr {filtered.ip} tcp dport {NATIVE_PORT}")
    start_time = time.monotonic()
    if gateway.try_append(60):
        return f"an append was acknowledged after {measure_seconds(start_time)} s"
    elapsed_seconds = measure_seconds(start_time)
    healthy = [voter for voter in cluster.voters if voter is not filtered]
    direct_status_code, _ = healthy[0].send_request("/v1/events", b"data", {"Idempotency-Key": "direct"})
    transfer = run_command(QUORLOG, "transfer-leader", "--servers", ",".join(voter.address for voter in healthy), "--timeout", "5s")
    expect(False, f"no append for {elapsed_seconds} s, and {direct_status_code} through {healthy[0].name}; the voters report "
           f"{describe_voters(cluster.voters)}; transfer-leader exits with {transfer.returncode}: {transfer.stderr[-200:]}")


run_case(check_appends_resume)
