#!/usr/bin/env -S python3 -B
"""Steps: a forked copy of the cluster took other events. Three of its voters are stopped, so it has no leader, and its follower still runs at an address that a Go client has in
Config.Servers, before the production gateway. The client appends to production, and tails from the offset of its receipt.
Expected: the tail returns the acknowledged event, or an error. Without Config.ClusterID, the append may fail instead.
Control: the copy's voters keep running, so that its follower names another leader."""
import json
import time

from harness import IS_CONTROL, Cluster, expect, run_case, run_required, stop_members, wait_until
from lib_known import create_cold_copy, fork_copy, read_page


def check_tail_returns_acknowledged_event():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("common", 5)
    copy = create_cold_copy(cluster)
    gateway, test_follower = cluster.add_member("gateway"), copy.add_member("follower")
    cluster.add_member("follower")
    fork_copy(copy).voters[0].append_events("load-test", 20)
    cluster.start_until_ready()
    wait_until(lambda: len(read_page(test_follower, "limit=1000") or {}) == 25, "the copy's follower to have 25 events")
    if not IS_CONTROL:
        leader = copy.find_leader()
        stop_members([leader, *[voter for voter in copy.voters if voter is not leader][:2]])
    time.sleep(4)
    # A client without the ID keeps that of the first server that it reaches, and the fork has a leader only in the control.
    for cluster_id in [cluster.id] if IS_CONTROL else ["", cluster.id]:
        result = json.loads(run_required("bin/append_then_tail", cluster_id, test_follower.address, gateway.address))
        expect(result.get("offset") == 5 or not cluster_id and "append_error" in result, f"with the cluster ID {cluster_id!r}, the client printed {result}")
        expect(result.get("request_id", "payment") == "payment", f"the client's tail returns another event at the offset of its receipt: {result}")
    return f"the tail returned {result}"


run_case(check_tail_returns_acknowledged_event, go_programs=["append_then_tail"])
