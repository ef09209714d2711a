#!/usr/bin/env -S python3 -B
"""Steps: one voter is down. The host of another replica drops the large packets that it sends, so it still stores and acknowledges batches.
The leader freezes, which leaves that replica and two healthy voters. Each healthy voter could lead and commit.
Expected: one faulty replica does not disqualify the healthy voters. Appends resume, and `transfer-leader` then moves leadership between them.
The simulator's tests bound the duration of the election.
With CONTROL=1 no packet is dropped."""
import os
import signal
import time

from harness import HTTP_PORT, IS_CONTROL, QUORLOG, Cluster, drop_packets, expect, require, run_case, run_command, run_required, signal_members, stop_members
from lib_voters import measure_seconds


def check_healthy_voter_leads():
    run_required("ip", "link", "set", "lo", "mtu", "1500")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    leader = cluster.find_leader()
    replicas = [voter for voter in cluster.voters if voter is not leader]
    faulty = replicas.pop(2)
    stop_members([replicas.pop()])
    if not IS_CONTROL:
        drop_packets(f"ip saddr {faulty.ip} th sport != {HTTP_PORT} meta length > 1450")
    time.sleep(4)
    require(gateway.try_append(5, data=os.urandom(3000)), "no append was acknowledged before the failover")
    signal_members([leader], signal.SIGSTOP)
    cluster.voters.remove(leader)
    start_time = time.monotonic()
    is_acknowledged = gateway.try_append(20, data=os.urandom(3000))
    failover_seconds, successor = measure_seconds(start_time), cluster.find_leader()
    time.sleep(2)
    target = next(voter for voter in replicas if voter is not successor)
    transfer = run_command(QUORLOG, "transfer-leader", "--to", target.name, "--servers", successor.address, "--timeout", "5s")
    summary = (f"{successor.name} leads, and {faulty.name} has the fault; {'an' if is_acknowledged else 'no'} append was acknowledged after "
               f"{failover_seconds} s; transfer-leader --to {target.name} exits with {transfer.returncode}: {transfer.stderr}")
    expect(is_acknowledged and transfer.returncode == 0, summary)
    return summary


run_case(check_healthy_voter_leads)
