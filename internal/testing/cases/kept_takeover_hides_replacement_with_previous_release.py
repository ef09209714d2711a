#!/usr/bin/env -S python3 -B
"""Steps: in a cluster of v0.2.0, two recoveries of A are interrupted. A starts with the current release while it is cut off, and gets the --attest-not-replaced that it asks for.
It stays cut off, and is replaced by a machine with v0.2.0, which acknowledges payments with B and C. Those three stop, with intact disks. A, D and E get the attestation that they ask for.
Expected: the payments keep their offsets.
Control: A gets no attestation."""
import signal
import time

from harness import IS_CONTROL, Cluster, poll_until, run_case, signal_members, start_members, stop_members, wait_until
from lib_known import cut_power, describe_warnings, get_attestation_flags, get_requested_attestation, run_recover, start_until_incarnation_is_written

PREVIOUS_RELEASE = "698a258"
PREVIOUS_EXECUTABLE = f"bin/quorlog-{PREVIOUS_RELEASE}"


def check_payments_survive():
    cluster = Cluster()
    for voter in cluster.voters:
        voter.executable = PREVIOUS_EXECUTABLE
    b = cluster.start_until_ready().find_leader()
    a, c, d, e = [voter for voter in cluster.voters if voter is not b]
    acknowledged = b.append_events("before", 5)
    cut_power([a])
    for _ in range(2):
        start_until_incarnation_is_written(a, PREVIOUS_EXECUTABLE)
        cut_power([a])
    stop_members([b, c, d, e])
    a.start_process()
    wait_until(lambda: get_requested_attestation(a), "A to ask for an attestation")
    if not IS_CONTROL:
        run_recover([a], *get_attestation_flags(a))
    signal_members([a], signal.SIGSTOP)
    replacement = cluster.create_replacement(a)
    replacement.executable = PREVIOUS_EXECUTABLE
    start_members([b, c, d, e, replacement])
    wait_until(replacement.is_ready, "the replacement to be ready")
    acknowledged |= b.append_events("after-replacement", 5)
    time.sleep(1)
    cut_power([d, e])
    acknowledged |= b.append_events("payment", 20)
    stop_members([replacement, b, c])
    start_members([d, e])
    signal_members([a], signal.SIGCONT)
    time.sleep(6)
    attestation, warnings = get_requested_attestation(a), describe_warnings([a])
    if attestation == "not_restored":
        run_recover([a, d, e], "--attest-not-restored")
        d.try_append(10, "after-attestation")
    start_members([b, c])
    wait_until(d.is_ready, "D to be ready")
    d.expect_events(acknowledged, f"after {warnings}")
    return f"the payments kept their offsets; A asked for '{attestation}': {warnings}"


run_case(check_payments_survive, revisions=[PREVIOUS_RELEASE])
