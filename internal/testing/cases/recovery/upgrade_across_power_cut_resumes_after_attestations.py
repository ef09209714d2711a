#!/usr/bin/env -S python3 -B
"""Steps: five voters of the previous release lose power. Three return with the current release, and the operator gives the attestations that they ask for.
They lose power again, and then return to the previous release beside the other two.
Expected: each asks for --attest-not-restored, and the cluster resumes with every event."""
from harness import QUORLOG, Cluster, expect, poll_until, run_case, start_members, wait_until
from lib_known import cut_power, describe_warnings, get_requested_attestation, run_recover

PREVIOUS_RELEASE = "781a785"


def start_release(voters, executable):
    for voter in voters:
        voter.executable = executable
    start_members(voters)


def expect_request(voters, attestation):
    expect(poll_until(lambda: all(get_requested_attestation(voter) == attestation for voter in voters), 20),
           f"not all voters ask for '{attestation}': {describe_warnings(voters)}")


def check_cluster_resumes():
    cluster = Cluster()
    for voter in cluster.voters:
        voter.executable = f"bin/quorlog-{PREVIOUS_RELEASE}"
    acknowledged = cluster.start_until_ready().voters[0].append_events("before", 5)
    cut_power(cluster.voters)
    upgraded = cluster.voters[:3]
    start_release(upgraded, QUORLOG)
    wait_until(lambda: all(len(voter.get_status().get("waiting_for") or []) == 2 for voter in upgraded), "the three voters to hear each other")
    expect_request(upgraded, "not_restored")
    run_recover(upgraded, "--attest-not-restored")
    expect(upgraded[0].try_append(20), f"no append after the attestations: {describe_warnings(upgraded)}")
    expect(poll_until(lambda: all(voter.is_ready() for voter in upgraded), 20), f"not all voters are ready: {describe_warnings(upgraded)}")
    cut_power(upgraded)
    start_members(upgraded)
    expect_request(upgraded, "not_restored")
    cut_power(upgraded)
    start_release(cluster.voters, f"bin/quorlog-{PREVIOUS_RELEASE}")
    expect(upgraded[0].try_append(20, "after-rollback"), f"no append after the rollback: {describe_warnings(cluster.voters)}")
    upgraded[0].expect_events(acknowledged, "after the rollback")
    return "the cluster resumed after the attestations and after the rollback"


run_case(check_cluster_resumes, revisions=[PREVIOUS_RELEASE])
