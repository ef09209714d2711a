#!/usr/bin/env -S python3 -B
"""Steps: as attestation_loses_events_of_replacement_at_same_address.py, but A runs the previous release during its interrupted recoveries, and also when it returns.
Expected: after a true attestation, the payments keep their offsets.
Control: A returns with the current release."""
import time

from harness import IS_CONTROL, QUORLOG, Cluster, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import cut_power, get_requested_attestation, run_recover, start_until_incarnation_is_written

PREVIOUS_RELEASE = "698a258"


def check_payments_survive():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    gateway.executable = f"bin/quorlog-{PREVIOUS_RELEASE}"  # It keeps the feature level from rising, as during an upgrade.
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
    for _ in range(2):
        start_until_incarnation_is_written(a, gateway.executable)
        cut_power([a])
    replacement = cluster.create_replacement(a)
    replacement.ip = a.ip
    replacement.executable = gateway.executable
    replacement.start_process()
    wait_until(lambda: replacement.get_status().get("state") == "replica", "the replacement to be a replica")
    acknowledged |= b.append_events("after-replacement", 5)
    time.sleep(1)
    stop_members([d, e])
    acknowledged |= b.append_events("payment", 20)
    stop_members([replacement, b, c])
    a.executable = QUORLOG if IS_CONTROL else gateway.executable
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
