#!/usr/bin/env -S python3 -B
"""Steps: five voters of v0.2.0 lose power, and A, B and C return with the current release. The operator gives each the --attest-not-replaced that it asks for.
A loses its network, and D and E return, so the operator attests B, C, D and E. A is replaced by an empty machine, which becomes a replica. A's network returns.
Expected: the running replacement keeps its name. With MODE=loss, the replacement acknowledges payments with B and C, is partitioned, and B and C lose their disks
before A returns; the cluster must wait for the replacement, or have the payments.
Control: A gets no attestation."""
import os
import shutil
import signal
import time

from harness import (IS_CONTROL, QUORLOG, Cluster, are_ready, drop_packets, expect, list_states, poll_until, run_case, start_members, stop_dropping_packets,
                     stop_members, wait_until)
from lib_known import cut_power, describe_warnings, get_attestation_flags, get_requested_attestation, run_recover

PREVIOUS_RELEASE = "698a258"
PREVIOUS_EXECUTABLE = f"bin/quorlog-{PREVIOUS_RELEASE}"


def check_replacement_keeps_name():
    cluster = Cluster()
    for voter in cluster.voters:
        voter.executable = PREVIOUS_EXECUTABLE
    a, b, c, d, e = cluster.voters
    acknowledged = cluster.start_until_ready().voters[0].append_events("before", 5)
    cut_power(cluster.voters)
    for voter in cluster.voters:
        voter.executable = QUORLOG
    start_members([a, b, c])
    wait_until(lambda: all(map(get_requested_attestation, [a, b, c])), "requests for attestations")
    for voter in [b, c] if IS_CONTROL else [a, b, c]:
        run_recover([voter], *get_attestation_flags(voter))
    drop_packets(f"ip daddr {a.ip}", f"ip saddr {a.ip}")
    a.process.send_signal(signal.SIGSTOP)  # Loopback connections do not have A's source address, so the pause completes the partition.
    start_members([d, e])

    def attest_all():
        for voter in (b, c, d, e):
            if voter_flags := get_attestation_flags(voter):
                run_recover([voter], *voter_flags)
        return are_ready([b, c, d, e])
    wait_until(attest_all, "B, C, D and E to be ready", 60)
    replacement = cluster.create_replacement(a)
    replacement.start_process()
    wait_until(replacement.is_ready, "the replacement to be ready")
    acknowledged |= b.append_events("after-replacement", 5)
    time.sleep(1)
    if os.environ.get("MODE") == "loss":
        stop_members([d, e])
        acknowledged |= b.append_events("payment", 20)
        cut_power([replacement, b, c])
        for voter in (b, c):
            shutil.rmtree(voter.data_directory)
        start_members([b, c, d, e])
    stop_dropping_packets()
    a.process.send_signal(signal.SIGCONT)
    if os.environ.get("MODE") == "loss":
        if receipt := d.try_append(15, "later"):
            d.expect_events(acknowledged, f"the cluster resumed without a new attestation and acknowledged {receipt}")
        return f"the cluster waits: {describe_warnings([a])}"
    poll_until(lambda: a.is_ready() or "another process has taken over" in str(describe_warnings([a])), 12)
    summary = f"states of the old A and its replacement: {list_states([a, replacement])}; old: {describe_warnings([a])}; replacement: {describe_warnings([replacement])}"
    expect(replacement.is_ready() and not a.is_ready(), summary)
    return summary


run_case(check_replacement_keeps_name, revisions=[PREVIOUS_RELEASE])
