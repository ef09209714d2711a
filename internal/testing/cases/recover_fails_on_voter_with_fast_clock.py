#!/usr/bin/env -S python3 -B
"""Steps: with two voters upgraded, all hosts lose power. Those two and one voter of v0.3.0 return with intact disks. The clock of one upgraded
voter is 15 minutes ahead. The operator attests with the admin directory, whose token never expires.
Expected: appends resume, as with v0.3.0.
Control: all clocks are right."""
import time

from harness import IS_CONTROL, expect, require, run_case, start_members, wait_until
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
    running = cluster.voters[:3]
    start_members(running)
    time.sleep(5)
    wait_until(lambda: cluster.run_admin_command("recover").stdout.count("cannot prove") >= 3, "three voters to wait for an attestation")
    if not IS_CONTROL:
        set_clock_offset(running[1], 900)
    result = cluster.run_admin_command("recover", "--attest-not-restored")
    expect(result.returncode == 0, f"recover exited with {result.returncode}: {result.stderr}")
    wait_until(lambda: cluster.run_admin_command("append", "second").returncode == 0, "an append after the attestation")
    return "the cluster recovered"


run_case(check_cluster_recovers, revisions=[OLD_RELEASE])
