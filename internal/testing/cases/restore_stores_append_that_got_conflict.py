#!/usr/bin/env -S python3 -B
"""Steps: the leader writes a settlement of 100 while the other voters are down, and is killed. They return, elect a leader, and store a settlement of 200 under the same request ID.
The first producer retries there, and gets request_id_conflict. Those four voters are lost, and the cluster is restored from the old leader's directory.
Expected: the restored log does not have the settlement of 100, which never committed and was refused. `restore` may instead stop and ask what to do.
Control: the restore also has the directory of one of the four."""
import json

from harness import IS_CONTROL, Cluster, expect, require, run_case, stop_members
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
    sources = [old_leader, leader] if IS_CONTROL else [old_leader]
    result = restore_voters(cluster, *(f"--source=old/{voter.name}" for voter in sources))
    if result.returncode:
        return f"restore stopped: {result.stderr}"
    stored = cluster.start_until_ready().voters[0].send_request("/v1/events/5")
    expect(stored != (200, b"100"), f"offset 5 holds the settlement of 100, whose producer got {json.loads(body)['code']} with the outcome "
                                    f"{json.loads(body).get('outcome')}; restore printed: {result.stdout}")
    return f"offset 5 returns {stored}"


run_case(check_refused_append_is_not_stored)
