#!/usr/bin/env -S python3 -B
"""Steps: a replacement for the stopped voter D starts on a new host, and connects to the voters. Nobody assigns it. A, B and C go down, and then it and E.
A, B, C and the original D are restarted and take appends. Then all hosts lose power, and A and B lose their disks. All five start.
Expected: with two lost disks and all five running, the cluster resumes without an operator, and has every acknowledged event."""
import shutil
import time

from harness import Cluster, are_ready, expect, run_case, start_members, stop_members, wait_until
from lib_known import cut_power, describe_warnings


def check_cluster_resumes():
    cluster = Cluster().start_until_ready()
    a = cluster.find_leader()
    b, c, d, e = [voter for voter in cluster.voters if voter is not a]
    acknowledged = a.append_events("before", 5)
    stop_members([d])
    replacement = cluster.create_replacement(d)
    replacement.start_process()
    wait_until(lambda: e.get_status().get("learners") and replacement.get_status().get("cluster_id"), "E to list the replacement")
    stop_members([a, b, c])
    time.sleep(2.5)
    stop_members([e, replacement])
    start_members([a, b, c, d])
    wait_until(lambda: are_ready([a, b, c, d]), "A, B, C and D to be ready")
    acknowledged |= d.append_events("payment", 5)
    cut_power(cluster.voters)
    for voter in (a, b):
        shutil.rmtree(voter.data_directory)
    start_members(cluster.voters)
    expect(c.try_append(40), "all five voters run and two disks are lost, but no append is acknowledged within 40 s; "
                             f"warnings of the intact C, D and E: {describe_warnings([c, d, e])}")
    c.expect_events(acknowledged, "after the cluster resumed")
    return "the cluster resumed by itself"


run_case(check_cluster_resumes)
