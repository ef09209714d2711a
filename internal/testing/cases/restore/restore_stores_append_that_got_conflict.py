#!/usr/bin/env -S python3 -B
"""Steps: the leader writes a settlement of 100 while the other voters are down, and is killed. They return, elect a leader, and store a settlement of 200 under the same request ID.
The first producer retries there, and gets request_id_conflict. Those four voters are lost, and the cluster is restored from the old leader's directory.
The survivor's disk is the same whether or not the lost voters committed its last batch, so no program can decide.
Expected: the plan offers both ends and writes nothing, and with the proven end the log lacks the settlement of 100."""
import re

from harness import QUORLOG, Cluster, expect, require, run_case, run_command, stop_members
from lib_known import find_leader_among, restore_voters


def check_refused_append_is_not_stored():
    cluster = Cluster().start_until_ready()
    old_leader = cluster.find_leader()
    others = [voter for voter in cluster.voters if voter is not old_leader]
    old_leader.append_events("before", 5)
    stop_members(others)
    old_leader.send_request("/v1/events", b"100", {"Idempotency-Key": "settlement"})
    stop_members([old_leader])
    for voter in others:
        voter.start_process()
    leader = find_leader_among(others)
    require(leader.try_append(20, "settlement", b"200"), "the new leader did not acknowledge the settlement of 200")
    status_code, body = leader.send_request("/v1/events", b"100", {"Idempotency-Key": "settlement"})
    require(status_code == 422, f"the retry got {status_code} {body}, expected request_id_conflict")
    stop_members(others)
    plan = run_command(QUORLOG, "restore", "--source", old_leader.data_directory, "--data-dir", "restored")
    proven = re.search(r"use --end-offset (\d+) instead", plan.stderr)
    expect(plan.returncode == 2 and "--end-offset 6" in plan.stderr and proven and int(proven[1]) <= 5, f"restore exited with {plan.returncode}: {plan.stdout}{plan.stderr}")
    result = restore_voters(cluster, "--source", f"old/{old_leader.name}", "--end-offset", proven[1])
    expect(result.returncode == 0 and "Accepted" not in result.stdout, f"restore exited with {result.returncode}: {result.stdout}{result.stderr}")
    end_offset = cluster.start_until_ready().find_leader().get_status()["end_offset"]
    expect(end_offset == int(proven[1]), f"end_offset is {end_offset}, expected {proven[1]}")
    return "the operator chose between both ends"


run_case(check_refused_append_is_not_stored)
