#!/usr/bin/env -S python3 -B
"""Steps: a clone of all five directories runs at the same addresses, and appends. Production appends payments with A, B and C. All hosts but B reboot, C with the copy's directory.
The operator gives C --attest-not-restored, stops it, and then attests the others.
Expected: C, whose log conflicts with the commits of A, refuses (docs/safety.md, Attestations). Once it has stopped, the others accept and resume.
Control: C gets no attestation."""
import time

from harness import IS_CONTROL, Cluster, clone_directory, expect, poll_until, run_case, start_members, wait_until
from lib_clone import run_drill
from lib_known import cut_power, describe_warnings, get_requested_attestation, run_recover, wait_until_stored


def check_attestation_is_refused():
    cluster = Cluster().start_until_ready()
    a, b, c, d, e = cluster.voters
    acknowledged = a.append_events("before", 5)
    wait_until_stored(cluster.voters, "before-4")  # A, B and C later restart alone, so each needs its first marker.
    copy = run_drill(cluster, 30, transfer_count=4)
    start_members([a, b, c])
    acknowledged |= a.append_events("payment", 10)
    time.sleep(0.5)
    cut_power(cluster.voters)
    clone_directory(copy.voters[2].data_directory, c.data_directory)
    start_members([a, c, d, e])
    wait_until(lambda: any("has committed other events" in warning for warning in c.get_status().get("warnings") or []), "C to find the conflict")
    if not IS_CONTROL:
        output = run_recover([c], "--attest-not-restored")[1]
        expect(f"{c.name} accepted the attestation" not in output, f"C accepted the attestation, and warns {describe_warnings([c])}")
    cut_power([c])
    intact = [a, d, e]
    expect(poll_until(lambda: all(get_requested_attestation(voter) == "not_restored" for voter in intact), 20),
           f"not all intact voters accept an attestation after C has stopped: {describe_warnings(intact)}")
    run_recover(intact, "--attest-not-restored")
    expect(a.try_append(20, "later"), f"no append after the attestation: {describe_warnings(intact)}")
    a.expect_events(acknowledged, "after the attestation")
    return "C refused the attestation, and the intact voters resumed without it"


run_case(check_attestation_is_refused)
