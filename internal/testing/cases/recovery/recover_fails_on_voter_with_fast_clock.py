#!/usr/bin/env -S python3 -B
"""Steps: with two voters upgraded, all hosts lose power. Those two return with intact disks, so no majority can vouch for a token. The clock of one
is 15 minutes ahead. The operator attests with the admin directory, whose token never expires, and again once a voter of v0.3.0 has returned.
Expected: both voters accept the first attestation, and appends resume after the second.
Control: all clocks are right."""
from harness import IS_CONTROL, expect, poll_until, require, run_case, start_members, wait_until
from lib_guards import SecureCluster
from lib_known import cut_power, set_clock_offset

OLD_RELEASE = "781a785"


def check_cluster_recovers():
    cluster = SecureCluster(gateway_count=0)
    for voter in (cluster.voters[0], *cluster.voters[3:]):
        voter.executable = f"bin/quorlog-{OLD_RELEASE}"
    cluster.start_until_ready()
    require(cluster.run_admin_command("append", "first").returncode == 0, "the first append failed")
    cut_power(cluster.voters)
    running = cluster.voters[1:3]
    start_members(running)
    wait_until(lambda: cluster.run_admin_command("recover").stdout.count("cannot prove") >= 2, "two voters to wait for an attestation")
    if not IS_CONTROL:
        set_clock_offset(running[1], 900)
    result = cluster.run_admin_command("recover", "--attest-not-restored")
    expect(result.returncode == 0 and result.stdout.count("accepted the attestation") == 2, f"recover exited with {result.returncode}: {result.stderr}")
    start_members(cluster.voters[:1])

    def attest_and_append():
        cluster.run_admin_command("recover", "--attest-not-restored")
        return cluster.run_admin_command("append", "second", "--timeout", "2s").returncode == 0

    expect(poll_until(attest_and_append, 30), "no append succeeded within 30 s of the third voter's start")
    return "the cluster recovered"


run_case(check_cluster_recovers, revisions=[OLD_RELEASE])
