#!/usr/bin/env -S python3 -B
"""Steps: three of five voters move with their disks at once, without `voters assign`. The operator runs `recover` through a gateway, and then moves one back.
Expected: the moved voters are learners, which name the remedies and accept no attestation. With three owners the cluster resumes, and assigns the other two."""
import signal

from harness import Cluster, expect, list_warnings, poll_until, run_case, start_members, stop_members
from lib_known import describe_warnings, run_recover


def check_moved_voters_resume():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    acknowledged = cluster.start_until_ready().voters[0].append_events("payment", 5)
    originals = cluster.voters[:3]
    stop_members(originals, signal.SIGTERM)
    moved = [cluster.create_replacement(voter) for voter in originals]
    for original, replacement in zip(originals, moved):
        replacement.data_directory = original.data_directory
    start_members(moved)
    for voter in moved:
        expect(poll_until(lambda: all(remedy in str(list_warnings([voter])) for remedy in ("voters assign", "cluster fork")), 10), describe_warnings([voter]))
    expect(poll_until(lambda: all(voter.address in run_recover([gateway])[1] for voter in moved), 10), f"`recover` prints {run_recover([gateway])[1]}")
    expect(run_recover(moved, "--attest-not-restored")[0] != 0, "a learner accepted an attestation")
    expect(not moved[0].try_append(2, "unassigned"), "a learner acknowledged an append without a quorum of owners")

    stop_members(moved[:1], signal.SIGTERM)
    start_members(originals[:1])
    for original, replacement in zip(originals[1:], moved[1:]):
        expect(not (error := cluster.run_assignment(original, replacement, "--timeout", "20s")), error)
    # Each majority now needs the connection between the two moved voters.
    stop_members(cluster.voters[3:])
    expect(receipt := gateway.try_append(30), f"no append is acknowledged; warnings: {describe_warnings(cluster.members)}")
    moved[1].expect_events(acknowledged | receipt, "after the move")
    return "the moved voters resumed"


run_case(check_moved_voters_resume)
