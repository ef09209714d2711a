#!/usr/bin/env -S python3 -B
"""Steps: four voters move one at a time, and the fifth restarts. A gateway starts with the original five addresses, of which one leads to the cluster.
Expected: it joins."""
import signal

from harness import Cluster, are_ready, expect, list_warnings, run_case, stop_members, wait_until


def check_gateway_joins():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    stop_members([gateway])
    for voter in cluster.voters[:4]:
        cluster.move_voter(voter)
    stop_members(cluster.voters[4:], signal.SIGTERM)
    cluster.voters[4].start_process()
    wait_until(lambda: are_ready(cluster.voters), "the voters")
    gateway.start_with_flags(*gateway.process.args[2:])
    expect(gateway.try_append(15), f"after 15 s the gateway warns: {list_warnings([gateway])}")
    return "the gateway joined"


run_case(check_gateway_joins)
