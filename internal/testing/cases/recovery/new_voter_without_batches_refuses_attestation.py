#!/usr/bin/env -S python3 -B
"""Steps: a cluster is created while one voter's disk delays every write by 2 s. All hosts lose power before that voter has a batch. It starts again with two others.
Expected: all three ask for --attest-not-restored, and resume with all events after one such command.
CONTROL=1 has no delay, and waits until every disk has the events."""
from harness import IS_CONTROL, Cluster, are_ready, expect, list_warnings, poll_until, run_case, start_members, wait_until
from lib_known import cut_power, get_requested_attestation, run_recover, start_with_delay, wait_until_stored


def check_attestation_is_offered():
    cluster = Cluster()
    *others, slow = cluster.voters
    if IS_CONTROL:
        slow.start_process()
    else:
        start_with_delay(slow, [], "pwrite64", "delay_enter=2s")
    start_members(others)
    wait_until(lambda: are_ready(others), "the other voters to be ready")
    acknowledged = others[0].append_events("before", 5)
    if IS_CONTROL:
        wait_until_stored(cluster.voters, "before-4")
    cut_power(cluster.voters)
    running = [*others[:2], slow]
    start_members(running)
    wait_until(lambda: all(map(get_requested_attestation, others[:2])) and list_warnings([slow]), "the voters to wait")
    expect(poll_until(lambda: get_requested_attestation(slow), 10), f"{slow.name} asks for no attestation: {list_warnings([slow])}")
    exit_code, output = run_recover(running, "--attest-not-restored")
    expect(exit_code == 0 and output.count("accepted the attestation") == 3, f"recover exited with {exit_code}: {output}")
    expect(poll_until(lambda: are_ready(running), 30), f"the attested voters still wait: {list_warnings(running)}")
    slow.expect_events(acknowledged, "after the attestation")
    return "all three voters accepted the attestation, and resumed"


run_case(check_attestation_is_offered)
