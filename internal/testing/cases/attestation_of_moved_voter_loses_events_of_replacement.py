#!/usr/bin/env -S python3 -B
"""Steps: as attestation_loses_events_of_replacement_with_previous_release.py, but A has a new address after its first reboot, and loses power only once more.
Expected: after a true attestation, the payments keep their offsets.
Control: A keeps its address."""
import time

from harness import IS_CONTROL, QUORLOG, Cluster, allocate_ip, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import cut_power, get_requested_attestation, run_recover, start_until_incarnation_is_written

PREVIOUS_RELEASE = "698a258"
PREVIOUS_EXECUTABLE = f"bin/quorlog-{PREVIOUS_RELEASE}"


def check_payments_survive():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    gateway.executable = PREVIOUS_EXECUTABLE  # It keeps the feature level from rising, as during an upgrade.
    cluster.voters[0].executable = gateway.executable
    cluster.start_until_ready()
    time.sleep(2)
    stop_members(cluster.voters[:1])
    cluster.voters[0].executable = QUORLOG
    cluster.voters[0].start_process()
    wait_until(cluster.voters[0].is_ready, "the upgraded voter to be ready")
    b = cluster.find_leader()
    a, c, d, e = [voter for voter in cluster.voters if voter is not b]
    acknowledged = b.append_events("before", 5)
    cut_power([a])
    if not IS_CONTROL:
        a.ip = allocate_ip()
    for _ in range(2 if IS_CONTROL else 1):
        start_until_incarnation_is_written(a)
        cut_power([a])
    replacement = cluster.create_replacement(a)
    replacement.executable = PREVIOUS_EXECUTABLE
    replacement.start_process()
    wait_until(lambda: replacement.get_status().get("state") == "replica", "the replacement to be a replica")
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


run_case(check_payments_survive, revisions=[PREVIOUS_RELEASE])
