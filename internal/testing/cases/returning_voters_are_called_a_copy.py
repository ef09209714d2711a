#!/usr/bin/env -S python3 -B
"""Steps: all voters move to new addresses, and then back. No copy exists.
Expected: no status states that the logs conflict. CONTROL=1 moves them to a third set of addresses instead."""
import signal

from harness import IS_CONTROL, Cluster, allocate_ip, are_ready, expect, list_warnings, run_case, start_members, stop_members, wait_until


def check_no_conflict_is_reported():
    cluster = Cluster().start_until_ready()
    voters, warnings = cluster.voters, set()
    first_ips = [allocate_ip() if IS_CONTROL else voter.ip for voter in voters]
    for ips in ([allocate_ip() for _ in voters], first_ips):
        voters[0].append_events(ips[0], 3)
        stop_members(voters, signal.SIGTERM)
        for voter, ip in zip(voters, ips):
            voter.ip = ip
            voter.replace_runtime_directory()
        start_members(voters)
        wait_until(lambda: warnings.update(list_warnings(voters)) or are_ready(voters), "the moved voters to be ready")
    conflicts = sorted(warning for warning in warnings if "committed other events" in warning or "log conflicts" in warning)
    expect(not conflicts, conflicts[:1])
    return "no conflict was reported"


run_case(check_no_conflict_is_reported)
