#!/usr/bin/env -S python3 -B
"""Steps: A is replaced, and the replacement is destroyed. A returns while D and E are down, and gets the true --take-over that it asks for. It still waits, and is paused.
D and E return, and A is replaced again by an empty machine, which becomes ready. A resumes.
Expected: the running replacement keeps its name. With MODE=loss, the replacement acknowledges payments with B and C and stops with an intact disk,
and B and C lose their disks before A resumes; the cluster must wait for the replacement, or have the payments.
Control: A gets no --take-over."""
import os
import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, are_ready, expect, list_states, poll_until, require, run_case, signal_members, start_members, stop_members, wait_until
from lib_known import cut_power, describe_warnings, get_requested_attestation, run_recover


def start_replacement(cluster, voter):
    replacement = cluster.create_replacement(voter)
    replacement.start_process()
    wait_until(replacement.is_ready, "the replacement to be ready")
    return replacement


def check_replacement_keeps_name():
    cluster = Cluster()
    a, b, c, d, e = cluster.voters
    acknowledged = cluster.start_until_ready().voters[0].append_events("before", 5)
    stop_members([a])
    first_replacement = start_replacement(cluster, a)
    stop_members([first_replacement, d, e])
    shutil.rmtree(first_replacement.data_directory)
    a.start_process()
    wait_until(lambda: "another data directory has run" in str(describe_warnings([a])), "A to ask for a takeover")
    if not IS_CONTROL:
        exit_code, output = run_recover([a], "--take-over", a.name)
        require(exit_code == 0, output)
    time.sleep(1)
    print("A before its pause:", describe_warnings([a]))
    signal_members([a], signal.SIGSTOP)
    start_members([d, e])
    wait_until(lambda: are_ready([b, c, d, e]), "B, C, D and E to be ready")
    replacement = start_replacement(cluster, a)
    acknowledged |= b.append_events("after-replacement", 5)
    time.sleep(1)
    if os.environ.get("MODE") == "loss":
        stop_members([d, e])
        acknowledged |= b.append_events("payment", 20)
        cut_power([replacement, b, c])
        for voter in (b, c):
            shutil.rmtree(voter.data_directory)
        start_members([b, c, d, e])
        signal_members([a], signal.SIGCONT)
        if receipt := d.try_append(12, "later"):
            d.expect_events(acknowledged, f"the cluster resumed without a new attestation and acknowledged {receipt}")
        return f"the cluster waits: {describe_warnings([a])}"
    signal_members([a], signal.SIGCONT)
    poll_until(lambda: not replacement.is_ready() and a.is_ready(), 10)
    summary = f"states of the old A and its replacement: {list_states([a, replacement])}; old: {describe_warnings([a])}; replacement: {describe_warnings([replacement])}"
    expect(replacement.is_ready(), summary)
    return summary


run_case(check_replacement_keeps_name)
