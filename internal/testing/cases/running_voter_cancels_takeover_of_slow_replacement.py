#!/usr/bin/env -S python3 -B
"""Steps: operations.md's replacement of a voter that cannot be stopped, under 5 MB/s of appends and with --local-window 1MiB. Each sync of the replacement takes 20 ms more.
The operator gives --take-over when the replacement first asks. With REPEAT=1, it repeats that every 10 s while the replacement asks.
Expected: the replacement gets the name. CONTROL=1 has no delay."""
import os
import time

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, poll_until, require, run_case, start_process, wait_until
from lib_known import describe_warnings, get_requested_attestation, run_recover, start_with_delay


def check_replacement_gets_name():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    old_voter, peer = cluster.voters[:2]
    start_process("bench.log", QUORLOG, "bench", "--servers", peer.address, "--rate", 300, "--event-size", "16KiB", "--duration", "120s", "--readers", 0)
    time.sleep(6)
    replacement, attestation_count = cluster.create_replacement(old_voter), 0
    start_with_delay(replacement, [], "fdatasync,fsync", f"delay_exit={1 if IS_CONTROL else 20000}")
    wait_until(lambda: get_requested_attestation(replacement) == "takeover", "the replacement to ask for a takeover")
    is_repeated = bool(os.environ.get("REPEAT"))
    for _ in range(8 if is_repeated else 1):
        if get_requested_attestation(replacement) == "takeover":
            attestation_count += run_recover([replacement], "--take-over", replacement.name)[0] == 0
        if poll_until(lambda: replacement.is_ready() and "has taken over" in str(describe_warnings([old_voter])), 10 if is_repeated else 30):
            return f"the replacement has the name after {attestation_count} attestations"
    expect(False, f"after {attestation_count} accepted attestations, the old voter's readiness is {old_voter.is_ready()}; replacement: {describe_warnings([replacement])}")


run_case(check_replacement_gets_name)
