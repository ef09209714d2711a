#!/usr/bin/env -S python3 -B
"""Steps: the cluster has just been created. An image of voter C is taken, and C later reboots. D and E are down during an election and an append. All hosts lose power, and C returns from its image.
All five voters run, and four have intact disks.
Expected: with one lost disk, the cluster resumes without an operator, and has every acknowledged event.
Control: C keeps its disk."""
import time

from harness import IS_CONTROL, Cluster, clone_directory, expect, list_states, run_case, start_members, stop_members, wait_until
from lib_known import cut_power, describe_warnings


def count_assignments(voter):
    return sum("directory_id" in slot for slot in voter.get_status().get("assignments", []))


def check_cluster_resumes():
    cluster = Cluster().start_until_ready()
    a = cluster.find_leader()
    b, c, d, e = [voter for voter in cluster.voters if voter is not a]
    acknowledged = a.append_events("before", 5)
    wait_until(lambda: all(count_assignments(voter) == 5 for voter in cluster.voters), "the first assignments of the slots")
    time.sleep(0.5)
    cut_power([c])
    clone_directory(c.data_directory, "image")
    c.start_process()
    wait_until(c.is_ready, "C to recover")
    stop_members([d, e, a])
    a.start_process()
    acknowledged |= b.append_events("payment", 5)
    cut_power(cluster.voters)
    if not IS_CONTROL:
        clone_directory("image", c.data_directory)
    start_members(cluster.voters)
    expect(b.try_append(40), f"all five voters run and one disk is lost, but no append is acknowledged within 40 s; states: {list_states(cluster.voters)}; "
                             f"warnings of the intact A and B: {describe_warnings([a, b])}")
    b.expect_events(acknowledged, "after the cluster resumed")
    return "the cluster resumed by itself"


run_case(check_cluster_resumes)
