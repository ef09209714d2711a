#!/usr/bin/env -S python3 -B
"""Steps: E is down. B and C are imaged, and a new term follows. A is replaced, and the replacement acknowledges payments with B and C. All lose power.
A's old machine returns, and B and C return from their images. The replacement is intact but down. D starts last. Within a second of that, the operator gives only --attest-not-copied, which is true.
Expected: the payments keep their offsets, or the cluster waits. CONTROL=1 gives A no attestation, and starts the replacement instead."""
import os
import time
from harness import IS_CONTROL, Cluster, list_warnings, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import copy_directory, cut_power, get_requested_attestation, run_recover
ORDER = os.environ.get("ORDER", "race")

def check_payments_survive():
    cluster = Cluster().start_until_ready()
    a = cluster.find_leader()
    b, c, d, e = [voter for voter in cluster.voters if voter is not a]
    def print_statuses(label):
        for letter, voter in zip("ABCDE", (a, b, c, d, e)):
            print(label, letter, voter.get_status().get("state"), get_requested_attestation(voter), [w[:60] for w in list_warnings([voter])], flush=True)
    def answer_origin_questions(seconds, is_enabled=not IS_CONTROL):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for voter in cluster.voters:
                if is_enabled and get_requested_attestation(voter) == "not_copied":
                    print(run_recover([voter], "--attest-not-copied", voter.name)[1].splitlines()[-1], flush=True)
            time.sleep(0.3)
    acknowledged = a.append_events("before", 5)
    time.sleep(0.5)
    for voter in (b, c):
        cut_power([voter])
        copy_directory(voter.data_directory, f"image-{voter.name}")
        voter.start_process()
        wait_until(voter.is_ready, "a recovery")
    stop_members([e, a])
    a.start_process()
    acknowledged |= b.append_events("later", 5)
    wait_until(a.is_ready, "A to be ready")
    time.sleep(1)
    cut_power([a])
    replacement = cluster.create_replacement(a)
    replacement.start_process()
    wait_until(lambda: replacement.get_status().get("state") in ("replica", "leader") and replacement.is_ready(), "the replacement")
    stop_members([d])
    acknowledged |= b.append_events("payment", 5)
    cut_power([replacement, b, c, d, e])
    for voter in (b, c):
        copy_directory(f"image-{voter.name}", voter.data_directory)
    if ORDER == "all":
        start_members([a, b, c, d, e])
    else:
        start_members([a, b, c, e])
        time.sleep(3)
        print_statuses("without D")
        if ORDER == "early":
            answer_origin_questions(1)
        d.start_process()
        if ORDER == "race":
            wait_until(d.get_status, "D to start")
            time.sleep(float(os.environ.get("DELAY", 0.4)))
            print_statuses("with D")
            answer_origin_questions(0.1)
    time.sleep(3)
    print_statuses("all")
    answer_origin_questions(4)
    print_statuses("after")
    if IS_CONTROL:
        stop_members([a])
        replacement.start_process()
        cluster.voters = [replacement, b, c, d, e]
        answer_origin_questions(6, True)
        wait_until(d.is_ready, "the cluster to resume with the replacement", 10)
    if poll_until(d.is_ready, 2):
        d.expect_events(acknowledged, "after true attestations")
        return "the cluster resumed with the payments"
    return "the cluster waits"

run_case(check_payments_survive, timeout_seconds=70)
