#!/usr/bin/env -S python3 -B
"""Steps: those of intact_voters_wait_for_takeover_after_reboot.py and of abandoned_incarnation_stops_cluster_after_two_losses.py. The operator then follows the warnings.
Expected: the voters that cause the wait name its cause, and no voter advises starting one that runs. A plain --take-over does not vouch for an origin. After their attestations, the cluster has every acknowledged event."""
from harness import Cluster, expect, list_warnings, poll_until, run_case
from lib_known import describe_warnings, get_attestation_flags, get_requested_attestation, run_recover
from lib_takeover import lose_two_disks_after_abandoned_replacement, reboot_with_one_rollback


def expect_takeovers_to_resume(cluster, acknowledged, waiting, attestation, cause):
    def is_explained():
        return (all(get_requested_attestation(voter) == attestation and cause in " ".join(list_warnings([voter])) for voter in waiting) and
                all(voter.get_status() for voter in cluster.voters) and "start voter-" not in " ".join(list_warnings(cluster.voters)))

    def attest_and_append():
        for voter in waiting:
            if voter.name in (flags := get_attestation_flags(voter)):
                run_recover(cluster.voters, *flags)
        return waiting[0].try_append(3)
    expect(poll_until(is_explained, 20), f"all voters run, and warn {describe_warnings(cluster.voters)}")
    for voter in waiting if attestation != "takeover" else []:
        expect(run_recover(cluster.voters, "--take-over", voter.name)[0] == 1, f"--take-over answered the question of {voter.name} about its origin")
    expect(poll_until(attest_and_append, 30), f"no append after the takeovers; the voters warn {describe_warnings(cluster.voters)}")
    waiting[0].expect_events(acknowledged, "after the takeovers")


def check_takeovers():
    cluster = Cluster("rollback").start_until_ready()
    acknowledged, voters = reboot_with_one_rollback(cluster)
    expect_takeovers_to_resume(cluster, acknowledged, voters[:2], "not_copied", "is not from a copy of the cluster")
    cluster = Cluster("replacement").start_until_ready()
    acknowledged, voters = lose_two_disks_after_abandoned_replacement(cluster)
    expect_takeovers_to_resume(cluster, acknowledged, voters[3:4], "takeover", "another data directory has run under this voter's name")
    return "both clusters resumed after the takeovers that their voters asked for"


run_case(check_takeovers)
