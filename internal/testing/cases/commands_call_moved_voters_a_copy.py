#!/usr/bin/env -S python3 -B
"""Steps: three of five voters move with their disks at once. A fourth is down, so they wait for an attestation. No copy of the cluster exists.
The operator runs `quorlog recover` through a gateway that has kept running, and gives the attestation that the voters ask for.
Expected: the command shows the moved voters, does not call them a copy, and the cluster resumes.
Control: the operator runs the command through a voter that stayed."""
import signal
import time

from harness import IS_CONTROL, Cluster, are_ready, expect, list_states, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import get_attestation_flags, get_requested_attestation, run_recover


def check_recover_reaches_moved_voters():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready().voters[0].append_events("payment", 5)
    stop_members(cluster.voters[:3], signal.SIGTERM)
    stop_members(cluster.voters[3:4])
    time.sleep(3)
    originals = cluster.voters[:3]
    moved = cluster.voters[:3] = [cluster.create_replacement(voter) for voter in originals]
    for original, replacement in zip(originals, moved):
        replacement.data_directory = original.data_directory
    start_members(moved)
    wait_until(lambda: any(map(get_requested_attestation, moved)), "a moved voter to ask for an attestation")
    time.sleep(8)
    server, outputs = cluster.voters[4] if IS_CONTROL else gateway, []

    def attest_until_ready():
        for voter in moved:
            if flags := get_attestation_flags(voter):
                outputs.append(run_recover([server], *flags)[1])
        return are_ready(moved)

    expect(poll_until(attest_until_ready, 20), f"the voters are {list_states(cluster.voters)} after 20 s; `recover` printed: {outputs[-1:]}")
    expect(not any("so it is in a copy" in output for output in outputs), f"`recover` printed: {outputs[:1]}")
    return "the cluster resumed"


run_case(check_recover_reaches_moved_voters)
