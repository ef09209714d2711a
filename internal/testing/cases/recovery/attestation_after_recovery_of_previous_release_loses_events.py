#!/usr/bin/env -S python3 -B
"""Steps: in a cluster of v0.2.0, the host of voter A loses power twice more while A recovers from a reboot, each time during the sync of its state file.
The operator replaces A on a new host at its address. While D and E are down, the replacement, B and C acknowledge payments, and then go down too.
D, E and the old host of A return with this release. If A asks for --attest-not-restored it gets that, which is true. B and C return last.
Expected: the payments keep their offsets."""
import time

from harness import QUORLOG, Cluster, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import cut_power, get_requested_attestation, run_recover, start_until_incarnation_is_written

PREVIOUS_RELEASE = "698a258"


def check_payments_survive():
    cluster = Cluster()
    previous_executable = f"bin/quorlog-{PREVIOUS_RELEASE}"
    for voter in cluster.voters:
        voter.executable = previous_executable
    cluster.start_until_ready()
    b = cluster.find_leader()
    a, c, d, e = [voter for voter in cluster.voters if voter is not b]
    acknowledged = b.append_events("before", 5)
    cut_power([a])
    for _ in range(2):
        start_until_incarnation_is_written(a, previous_executable)
        cut_power([a])
    replacement = cluster.create_replacement(a)
    replacement.ip = a.ip
    replacement.executable = previous_executable
    replacement.start_process()
    wait_until(lambda: replacement.get_status().get("state") == "replica", "the replacement to be a replica")
    acknowledged |= b.append_events("after-replacement", 5)
    time.sleep(1)
    stop_members([d, e])
    acknowledged |= b.append_events("payment", 20)
    stop_members([replacement, b, c])
    for voter in cluster.voters:
        voter.executable = QUORLOG
    start_members([a, d, e])
    poll_until(lambda: get_requested_attestation(a), 10)
    time.sleep(5)
    attestation, warnings = get_requested_attestation(a), a.get_status().get("warnings")
    if attestation == "not_restored":
        run_recover([a, d, e], "--attest-not-restored")
        d.try_append(10, "after-attestation")
    start_members([b, c])
    wait_until(d.is_ready, "D to be ready")
    d.expect_events(acknowledged, f"after the old A warned {warnings} and got the attestation")
    return f"the payments kept their offsets; the old A asked for the attestation '{attestation}'"


run_case(check_payments_survive, revisions=[PREVIOUS_RELEASE])
