#!/usr/bin/env -S python3 -B
"""Steps: all voters reboot, and three of them get new addresses. Later a second process with the name of a voter that kept its address
runs for 3 s with an empty disk, and is stopped. That voter then becomes the leader.
Expected (docs/other-histories.md, Voters' addresses): the second process attracts nobody, and every member acknowledges appends.
CONTROL=1 keeps all addresses."""
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, allocate_ip, expect, list_states, list_warnings, run_case, run_command, stop_members, wait_until


def elect_voter(cluster, candidate):
    def transfer_unless_leader():
        if (leader := cluster.find_leader()) is not candidate:
            run_command(QUORLOG, "transfer-leader", "--servers", leader.address, "--to", candidate.name)
        return leader is candidate

    wait_until(transfer_unless_leader, f"{candidate.name} to lead")


def check_duplicate_is_not_announced():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("first", 3)
    stop_members(cluster.voters, signal.SIGTERM)
    for index, voter in enumerate(cluster.voters):
        voter.replace_runtime_directory()
        if index < 3 and not IS_CONTROL:
            voter.ip = allocate_ip()
    gateway = cluster.add_member("gateway")
    leader = cluster.start_until_ready().find_leader()
    original = next(voter for voter in cluster.voters[3:] if voter is not leader)
    duplicate = cluster.create_replacement(original)
    duplicate.start_process()
    time.sleep(3)
    stop_members([duplicate], signal.SIGTERM)
    elect_voter(cluster, original)
    time.sleep(3)
    failing = [member.name for member in cluster.members if not member.try_append(2)]
    dialed = {voter["name"]: voter["address"] for voter in gateway.get_status()["voters"]}[original.name]
    expect(not failing and dialed == original.address,
           f"{original.name} leads at {original.address}, and the gateway dials {dialed}; no append succeeds on {failing}; "
           f"states: {list_states(cluster.members)}; warnings: {list_warnings(cluster.members)}")
    return "every member uses the original voter"


run_case(check_duplicate_is_not_announced)
