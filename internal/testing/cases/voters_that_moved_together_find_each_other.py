#!/usr/bin/env -S python3 -B
"""Steps: three of five voters move with their disks at once. The --voters of each has its own new address, and the old addresses of the others.
The operator gives the attestations that the status asks for.
Expected: the moved voters find each other through the two that stayed. All five become ready, and keep every acknowledged event."""
import signal

from harness import Cluster, are_ready, expect, list_states, list_warnings, poll_until, run_case, start_members, stop_members
from lib_known import get_attestation_flags, run_recover


def check_moved_voters_resume():
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("payment", 5)
    stop_members(cluster.voters[:3], signal.SIGTERM)
    moved = [cluster.create_replacement(voter) for voter in cluster.voters[:3]]
    for original, replacement in zip(cluster.voters, moved):
        replacement.data_directory = original.data_directory
    start_members(moved)
    voters = moved + cluster.voters[3:]

    def attest_until_ready():
        for voter in moved:
            if voter.name in (flags := get_attestation_flags(voter)):
                run_recover([voter], *flags)
        return are_ready(voters)

    expect(poll_until(attest_until_ready, 60), f"the voters are {list_states(voters)} after 60 s; warnings: {list_warnings(voters)}")
    # Each majority now needs connections between two of the moved voters.
    stop_members(cluster.voters[3:])
    receipt = moved[0].try_append(30)
    expect(receipt, f"the three moved voters acknowledge no append; warnings: {list_warnings(moved)}")
    moved[0].expect_events(acknowledged | receipt, "after the move")
    return "the moved voters resumed"


run_case(check_moved_voters_resume)
