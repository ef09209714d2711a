#!/usr/bin/env -S python3 -B
"""Steps: snapshots of the five volumes run as a test cluster, which appends and is stopped. Two replicas of production move once and one moves twice.
Production acknowledges a payment with three voters, and loses power. One voter returns with the copy's directory and one empty, so no majority can refute the copy.
The operator reads all statuses once, and gives one --take-over to each voter that asked only about another directory. The copy's gets it last, and by then
asks about its origin, unless the random nonces of the incarnations prevent that.
Expected: that answer does not vouch for the directory's origin, so the payment keeps its offset. The cluster may keep waiting.
Control: the operator reads the last status again, and does not answer the question about the origin."""
import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, allocate_ip, list_warnings, poll_until, run_case, start_members, stop_members, wait_until
from lib_known import copy_directory, cut_power, run_recover

DIRECTORY_QUESTION, ORIGIN_QUESTION = "another data directory has run", "cannot confirm that its data directory is not from a copy"


def has_warning(voter, text):
    return any(text in warning for warning in list_warnings([voter]))


def check_payment_survives():
    cluster, copy = Cluster().start_until_ready(), Cluster("copy")
    acknowledged = cluster.voters[0].append_events("common", 5)
    time.sleep(1)
    for original, copied in zip(cluster.voters, copy.voters):
        copy_directory(original.data_directory, copied.data_directory)  # The log is idle, so this equals an atomic snapshot.
    copy.start_until_ready().voters[0].append_events("load-test", 20)
    leader = cluster.find_leader()
    mistaken, *others = [voter for voter in cluster.voters if voter is not leader]
    for voter in others + others[1:2]:
        cut_power([voter])
        voter.ip = allocate_ip()
        voter.start_process()
        wait_until(lambda: voter.get_status().get("state") == "replica", f"{voter.name} to recover at its new address")
    stop_members(copy.voters, signal.SIGTERM)
    stop_members(others[1:])
    acknowledged |= leader.append_events("payment", 1)
    cut_power(cluster.voters)
    mistaken.data_directory = copy.voters[cluster.voters.index(mistaken)].data_directory
    shutil.rmtree(others[2].data_directory)
    start_members(cluster.voters)
    poll_until(lambda: all(has_warning(voter, DIRECTORY_QUESTION) for voter in cluster.voters), 6)
    asking = [voter for voter in [leader, *others, mistaken] if has_warning(voter, DIRECTORY_QUESTION)]
    print("asking", [voter.name for voter in asking], "mistaken", mistaken.name, flush=True)
    for voter in asking:
        if voter is mistaken and poll_until(lambda: has_warning(mistaken, ORIGIN_QUESTION), 3) and IS_CONTROL:
            continue
        print(run_recover(cluster.voters, "--take-over", voter.name)[1].splitlines()[-1], flush=True)
    if poll_until(leader.is_ready, 4):
        leader.expect_events(acknowledged, "after true takeovers")
    return "the payment was not replaced"


run_case(check_payment_survives)
