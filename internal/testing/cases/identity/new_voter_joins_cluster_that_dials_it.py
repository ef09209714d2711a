#!/usr/bin/env -S python3 -B
"""Steps: a cluster loses a voter and keeps dialing its address. A new cluster with the same voter names is created, with one voter at that address.
No --voters names a running voter of the other cluster.
Expected: all new voters are in the new cluster, which stores what they acknowledge. CONTROL=1 stops the old cluster first."""
from harness import IS_CONTROL, Cluster, are_ready, expect, list_warnings, poll_until, run_case, start_members, stop_members, wait_until


def check_new_voters_stay_in_their_cluster():
    old = Cluster("old").start_until_ready()
    stop_members(old.voters if IS_CONTROL else old.voters[:1])
    new = Cluster("new")
    new.creates_automatically, reused = False, new.voters[0]
    reused.ip = old.voters[0].ip
    start_members(new.voters)
    wait_until(lambda: IS_CONTROL or old.id in str(list_warnings([reused])), "the old cluster to dial the reused address")
    error = new.run_formation("create", "--timeout", "20s")
    poll_until(lambda: are_ready(new.voters), 10)
    receipt = reused.try_append(10, "payment")
    cluster_ids = [voter.get_status().get("cluster_id") for voter in new.voters]
    expect(cluster_ids == [new.id] * 5, f"the new voters are in {cluster_ids}, the old cluster is {old.id}, and the first acknowledged {receipt}; {error[:200]}")
    expect(receipt, f"the voter acknowledges no append: {list_warnings([reused])}")
    new.voters[1].expect_events(receipt, "in the new cluster")
    return "all new voters are in the new cluster"


run_case(check_new_voters_stay_in_their_cluster)
