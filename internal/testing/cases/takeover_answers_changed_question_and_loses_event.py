#!/usr/bin/env -S python3 -B
"""Steps: snapshots of the five volumes run as a test cluster, which appends. Its voter-5 is replaced, and the old directory starts once and is superseded.
The test cluster is stopped for good. Production acknowledges a payment with three voters, and loses power. voter-5 returns with the superseded directory.
POLICY=once (default): the operator reads all statuses once, and gives one --take-over to each voter that asked only about another directory.
POLICY=current: the operator reads each status again just before the attestation. POLICY=none: no attestation. RUNNING=2: two voters do not lose power.
Unless MOVED=0, three replicas of production move after the snapshots. WIPED=1: a voter without the payment returns empty.
Expected: the payment keeps its offset, and the cluster resumes once voter-5 has its own directory.
Control: the directory is not superseded."""
import os
import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, allocate_ip, expect, list_warnings, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import copy_directory, cut_power, get_requested_attestation, run_recover

POLICY, RUNNING_COUNT = os.environ.get("POLICY", "once"), int(os.environ.get("RUNNING", 0))


def asks_about_other_directory(voter):
    return any("another data directory has run" in warning for warning in list_warnings([voter]))


def print_statuses(label, voters):
    for voter in voters:
        print(label, voter.name, voter.get_status().get("state"), get_requested_attestation(voter), [warning[:75] for warning in list_warnings([voter])], flush=True)


def check_payment_survives():
    cluster, copy = Cluster().start_until_ready(), Cluster("copy")
    acknowledged = cluster.voters[0].append_events("common", 5)
    time.sleep(1)
    for original, copied in zip(cluster.voters, copy.voters):
        copy_directory(original.data_directory, copied.data_directory)  # The log is idle, so this equals an atomic snapshot.
    copy.start_until_ready().voters[0].append_events("load-test", 20)
    leader = cluster.find_leader()
    mistaken = next(voter for voter in reversed(cluster.voters) if voter is not leader)
    others = [voter for voter in cluster.voters if voter not in (leader, mistaken)]
    copied = copy.voters[cluster.voters.index(mistaken)]
    for voter in others if os.environ.get("MOVED", "1") == "1" else []:
        cut_power([voter])
        voter.ip = allocate_ip()
        voter.start_process()
        wait_until(lambda: voter.get_status().get("state") == "replica", f"{voter.name} to recover at its new address")
    time.sleep(0.5)
    stop_members([copied], signal.SIGTERM)
    if not IS_CONTROL:
        replacement = copy.create_replacement(copied)
        replacement.start_process()
        wait_until(replacement.is_ready, "the replacement to be ready")
        copied.start_process()
        wait_until(lambda: any("another" in warning for warning in list_warnings([copied])), "the old directory to hear of the replacement")
        time.sleep(0.5)
        stop_members([copied, replacement])
    stop_members([voter for voter in copy.voters if voter is not copied])
    stop_members(others[1:])
    acknowledged |= leader.append_events("payment", 1)
    rebooted = [voter for voter in cluster.voters if voter not in [leader, others[0]][:RUNNING_COUNT]]
    cut_power(rebooted)
    own_directory, mistaken.data_directory = mistaken.data_directory, copied.data_directory
    if os.environ.get("WIPED"):
        shutil.rmtree(others[2].data_directory)
    start_members(rebooted)
    poll_until(lambda: all(map(asks_about_other_directory, others[1:2])), 8)
    time.sleep(4)
    ordered = [leader, *others, mistaken]
    print_statuses("before", ordered)
    attested_names = []
    candidates = {"once": list(filter(asks_about_other_directory, ordered)), "current": ordered * 2, "none": []}[POLICY]
    for voter in candidates:
        if POLICY == "once" or asks_about_other_directory(voter):
            print_statuses("attesting", [voter])
            exit_code, output = run_recover(cluster.voters, "--take-over", voter.name)
            print(exit_code, output.strip().splitlines()[-1][:150], flush=True)
            attested_names.append(voter.name)
            time.sleep(1.5)
    if not poll_until(leader.is_ready, 4):
        print_statuses("after", ordered)
        stop_members([mistaken])
        mistaken.data_directory = own_directory
        mistaken.start_process()
        if not poll_until(leader.is_ready, 10):
            print_statuses("own directory", ordered)
            for voter in filter(asks_about_other_directory, ordered * 2):
                run_recover(cluster.voters, "--take-over", voter.name)
            is_resumed = poll_until(leader.is_ready, 6)
            if is_resumed:
                leader.expect_events(acknowledged, "after further takeovers")
            else:
                print_statuses("further takeovers", ordered)
            expect(False, f"after --take-over for {attested_names}, the voters wait although {mistaken.name} has its own directory; "
                          f"resumed after further takeovers: {is_resumed}")
    leader.expect_events(acknowledged, f"after --take-over for {attested_names}")
    return f"the payment kept its offset; --take-over was given for {attested_names}"


run_case(check_payment_survives, timeout_seconds=int(os.environ.get("CASE_TIMEOUT", 300)))
