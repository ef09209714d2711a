#!/usr/bin/env -S python3 -B
"""Steps: the operator stops a cluster of v0.3.0, takes an image of each data directory, and reboots the hosts into the current release.
A gateway of v0.3.0 holds the feature level. The cluster acknowledges payments. The operator then undoes the upgrade without a reboot: it
installs v0.3.0 and puts the images back. The freshness markers in the untouched runtime directories prove that every disk lost data.
Expected (C29): the cluster stops, and does not give the payments' offsets to other events.
Control: v0.3.0 runs in place of the current release, and so writes the markers. VOTERS is the voter count."""
import os
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, are_ready, clone_directory, expect, list_states, list_warnings, run_case, start_members, stop_members, wait_until
from lib_known import set_voter_count

PREVIOUS_RELEASE = "781a785"
PREVIOUS_EXECUTABLE = f"bin/quorlog-{PREVIOUS_RELEASE}"


def check_known_losses_stop_cluster():
    cluster = set_voter_count(Cluster(), int(os.environ.get("VOTERS", 5)))
    voters, gateway = cluster.voters, cluster.add_member("gateway")
    for member in cluster.members:
        member.executable = PREVIOUS_EXECUTABLE
    cluster.start_until_ready()
    gateway.append_events("before", 5)
    stop_members(voters, signal.SIGTERM)
    for voter in voters:
        clone_directory(voter.data_directory, f"images/{voter.name}")
        voter.replace_runtime_directory()
        voter.executable = PREVIOUS_EXECUTABLE if IS_CONTROL else QUORLOG
    start_members(voters)
    wait_until(lambda: are_ready(voters), "the upgraded voters to be ready")
    payments = gateway.append_events("payment", 20)
    stop_members(cluster.members, signal.SIGTERM)
    for voter in voters:
        clone_directory(f"images/{voter.name}", voter.data_directory)
        voter.executable = PREVIOUS_EXECUTABLE
    start_members(voters)
    receipt = voters[0].try_append(10, "after-rollback")
    expect(not receipt, f"payments were acknowledged at offsets {min(payments)} to {max(payments)}, and then {receipt} was; "
                        f"the states are {list_states(voters)} and the warnings {list_warnings(voters)}")
    return f"the cluster stopped: {list_warnings(voters)[:1]}"


run_case(check_known_losses_stop_cluster, revisions=[PREVIOUS_RELEASE])
