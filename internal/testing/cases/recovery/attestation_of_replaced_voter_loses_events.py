#!/usr/bin/env -S python3 -B
"""Steps: the host of voter A loses power twice more while A recovers from a reboot, each time during the sync of its state file. The operator replaces A on a new host,
and that completes. While D and E are down, the replacement, B and C acknowledge payments, and then go down too. D and E return, and so does the old host of A.
Its status asks for --attest-not-restored. That is true: no disk came from an image or lost a write, and the replacement does not run. B and C then return.
Expected: after a true attestation, the payments keep their offsets. The old A should know that it was replaced, and wait.
Control: the old host of A does not boot before it is replaced."""
import time

from harness import IS_CONTROL, Cluster, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import cut_power, get_requested_attestation, run_recover, start_until_incarnation_is_written


def check_payments_survive():
    cluster = Cluster().start_until_ready()
    b = cluster.find_leader()
    a, c, d, e = [voter for voter in cluster.voters if voter is not b]
    acknowledged = b.append_events("before", 5)
    cut_power([a])
    for _ in range(0 if IS_CONTROL else 2):
        start_until_incarnation_is_written(a)
        cut_power([a])
    replacement = cluster.replace_voter(a)
    acknowledged |= b.append_events("after-replacement", 5)
    time.sleep(1)
    stop_members([d, e])
    acknowledged |= b.append_events("payment", 20)
    stop_members([replacement, b, c])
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


run_case(check_payments_survive)
