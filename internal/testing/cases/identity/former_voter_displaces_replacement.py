#!/usr/bin/env -S python3 -B
"""Steps: A is paused and replaced. While D and E are down, the replacement acknowledges payments with B and C. Those three lose power, B and C lose their
disks, and all but the replacement return. A resumes, and the operator gives every attestation that a voter offers.
Expected: the cluster waits for the replacement, which has the last copy of the payments, and resumes with them once that starts."""
import shutil
import signal

from harness import Cluster, expect, run_case, signal_members, start_members, stop_members
from lib_known import cut_power, describe_warnings, run_recover


def check_payments_survive():
    cluster = Cluster().start_until_ready()
    b = cluster.find_leader()
    a, c, d, e = [voter for voter in cluster.voters if voter is not b]
    acknowledged = b.append_events("before", 5)
    signal_members([a], signal.SIGSTOP)
    replacement = cluster.replace_voter(a)
    stop_members([d, e])
    acknowledged |= b.append_events("payment", 20)
    cut_power([replacement, b, c, d, e])
    for voter in (b, c):
        shutil.rmtree(voter.data_directory)
    start_members([b, c, d, e])
    signal_members([a], signal.SIGCONT)
    expect(not d.try_append(5, "early"), "the cluster resumed without the replacement")
    run_recover([a, b, c, d, e], "--attest-not-restored")
    expect(not d.try_append(5, "early"), "the cluster resumed with the former A after an attestation")
    expect(not a.is_ready(), "the former A is ready")
    replacement.start_process()
    expect(d.try_append(20, "later"), f"no append after the replacement returned: {describe_warnings(cluster.voters)}")
    d.expect_events(acknowledged, "after the replacement returned")
    return "the cluster waited for the replacement"


run_case(check_payments_survive)
