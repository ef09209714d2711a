#!/usr/bin/env -S python3 -B
"""Steps: all voters move to other addresses and back. Later three move one at a time, as documented, while the others stay verified.
The two others are restarted without a reboot. A gateway starts with the original five addresses, of which two lead to the cluster.
Expected (docs/operations.md: --join needs an update only if most voters move at once): it joins. CONTROL=1 omits the move and return."""
import signal

from harness import IS_CONTROL, Cluster, allocate_ip, are_ready, expect, list_warnings, poll_until, run_case, start_members, stop_members, wait_until


def check_gateway_joins():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    stop_members([gateway])

    def restart_voters(voters, ips=()):
        stop_members(voters, signal.SIGTERM)
        for voter, ip in zip(voters, ips):
            voter.ip = ip
            voter.replace_runtime_directory()
        start_members(voters)
        wait_until(lambda: are_ready(cluster.voters), "the voters")
        cluster.voters[0].try_append(10)

    original_ips = [voter.ip for voter in cluster.voters]
    if not IS_CONTROL:
        restart_voters(cluster.voters, [allocate_ip() for _ in original_ips])
        restart_voters(cluster.voters, original_ips)
    for voter in cluster.voters[:3]:
        restart_voters([voter], [allocate_ip()])
    for voter in cluster.voters[3:]:
        restart_voters([voter])
    gateway.start_with_flags(*gateway.process.args[2:])
    expect(poll_until(gateway.is_ready, 15), f"after 15 s the gateway warns: {list_warnings([gateway])}")
    return "the gateway joined"


run_case(check_gateway_joins)
