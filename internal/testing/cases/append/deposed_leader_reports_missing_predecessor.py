#!/usr/bin/env -S python3 -B
"""Steps: the leader and one gateway are cut off from the other members, which elect a leader. A Go client gets a receipt for "order" from the new leader.
Afterwards another Go client calls AppendAfterAny("payment", "order") through the cut-off gateway, with a deadline of 400 ms.
Expected: a receipt or a temporary error, and not the permanent ErrPredecessorMissing, because "order" was acknowledged before the call.
Control: no member is cut off."""
import subprocess
import time

from harness import IS_CONTROL, Cluster, drop_packets, expect, require, run_case


def check_dependent_append():
    cluster = Cluster()
    healthy, isolated = cluster.add_member("gateway", "gateway-1"), cluster.add_member("gateway", "gateway-2")
    leader = cluster.start_until_ready().find_leader()
    program = subprocess.Popen(["bin/append_after_receipt", healthy.address, isolated.address, "400ms"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require(program.stdout.readline() == "READY\n", "the clients did not connect")
    time.sleep(5)  # The failure detectors need samples of a steady network.
    minority = f"{{ {leader.ip}, {isolated.ip} }}"
    majority = f"{{ {', '.join(member.ip for member in cluster.members if member not in (leader, isolated))} }}"
    if not IS_CONTROL:
        drop_packets(f"ip saddr {minority} ip daddr {majority}", f"ip saddr {majority} ip daddr {minority}")
    result = program.communicate("\n", timeout=40)[0]
    require(program.returncode == 0, f"the program exited with {program.returncode}")
    expect("predecessor_missing=false" in result, result)
    return result


run_case(check_dependent_append, go_programs=["append_after_receipt"])
