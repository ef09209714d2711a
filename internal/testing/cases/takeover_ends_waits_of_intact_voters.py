#!/usr/bin/env -S python3 -B
"""Steps: those of intact_voters_wait_for_takeover_after_reboot.py and of abandoned_incarnation_stops_cluster_after_two_losses.py. The operator then follows the warnings.
Expected: the voters that cause the wait name its cause, and no voter advises starting one that runs. After their takeovers, the cluster has every acknowledged event."""
from harness import Cluster, expect, list_warnings, poll_until, run_case
from lib_known import describe_warnings, get_requested_attestation, run_recover
from lib_takeover import lose_two_disks_after_abandoned_replacement, reboot_with_one_rollback


def expect_takeovers_to_resume(cluster, acknowledged, waiting, cause):
    def is_explained():
        return (all(get_requested_attestation(voter) == "takeover" and cause in " ".join(list_warnings([voter])) for voter in waiting) and
                all(voter.get_status() for voter in cluster.voters) and "start voter-" not in " ".join(list_warnings(cluster.voters)))

    def attest_and_append():
        for voter in waiting:
            run_recover(cluster.voters, "--take-over", voter.name)
        return waiting[0].try_append(3)
    expect(poll_until(is_explained, 20), f"all voters run, and warn {describe_warnings(cluster.voters)}")
    expect(poll_until(attest_and_append, 30), f"no append after the takeovers; the voters warn {describe_warnings(cluster.voters)}")
    waiting[0].expect_events(acknowledged, "after the takeovers")


def check_takeovers():
    cluster = Cluster("rollback").start_until_ready()
    acknowledged, voters = reboot_with_one_rollback(cluster)
    expect_takeovers_to_resume(cluster, acknowledged, voters[:2], "is not from a copy of the cluster")
    cluster = Cluster("replacement").start_until_ready()
    acknowledged, voters = lose_two_disks_after_abandoned_replacement(cluster)
    expect_takeovers_to_resume(cluster, acknowledged, voters[3:4], "another data directory has run under this voter's name")
    return "both clusters resumed after the takeovers that their voters asked for"


run_case(check_takeovers)
