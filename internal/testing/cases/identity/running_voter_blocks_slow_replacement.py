#!/usr/bin/env -S python3 -B
"""Steps: a running voter is replaced under 5 MB/s of appends and with --local-window 1MiB. Each sync of the replacement takes 20 ms more.
Expected: one `voters assign` gives the replacement the slot, and the old voter becomes a learner. CONTROL=1 has no delay."""
from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, poll_until, run_case, start_process, wait_until
from lib_known import describe_warnings, start_with_delay


def check_replacement_gets_slot():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    old_voter, peer = cluster.voters[:2]
    start_process("bench.log", QUORLOG, "bench", "--servers", peer.address, "--rate", 300, "--event-size", "16KiB", "--duration", "120s", "--readers", 0)
    wait_until(lambda: peer.get_status()["archive"]["local_start_offset"] > 0, "the removal of the first segment")
    replacement = cluster.create_replacement(old_voter)
    start_with_delay(replacement, [], "fdatasync,fsync", f"delay_exit={1 if IS_CONTROL else 20000}")
    error = cluster.run_assignment(old_voter, replacement)
    expect(not error, f"{error}; the replacement warns {describe_warnings([replacement])}")
    expect(poll_until(lambda: "is a learner" in str(describe_warnings([old_voter])), 10), f"the old voter warns {describe_warnings([old_voter])}")
    return "the replacement has the slot"


run_case(check_replacement_gets_slot)
