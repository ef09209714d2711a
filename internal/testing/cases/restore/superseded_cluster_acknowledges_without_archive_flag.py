#!/usr/bin/env -S python3 -B
"""Steps: a successor supersedes production. The old voters return and save that. They are then restarted without --archive. CONTROL=1 keeps the flag.
Expected (docs/failover.md: the old cluster also refuses without the archive): they acknowledge no append until `cluster resume`."""
import signal

from harness import IS_CONTROL, QUORLOG, expect, run_case, run_required, start_members, stop_members, wait_until
from lib_lost_events import fail_over, start_old_cluster


def check_refusal_needs_no_flag():
    old = start_old_cluster()
    old.voters[0].append_events("payment", 5)
    old.wait_until_archived(5)
    successor = fail_over(old)
    stop_members(successor.voters)
    start_members(old.voters)
    checkpoints = [voter.data_directory / "logstate" for voter in old.voters]
    wait_until(lambda: all(path.exists() and b"archive/successor/" in path.read_bytes() for path in checkpoints), "the old voters to save their successor")
    stop_members(old.voters, signal.SIGTERM)
    if not IS_CONTROL:
        old.voter_flags = []
    start_members(old.voters)
    expect(not (receipt := old.find_leader().try_append(2)), f"the superseded cluster acknowledged {receipt}")
    wait_until(lambda: all(voter.get_status().get("has_quorum") for voter in old.voters), "a quorum of the old voters")
    run_required(QUORLOG, "cluster", "resume", "--servers", old.servers, "--superseded-by", successor.id)
    expect(old.voters[0].try_append(10), "the resumed cluster acknowledges nothing")
    return "the old cluster refused appends until it was resumed"


run_case(check_refusal_needs_no_flag)
