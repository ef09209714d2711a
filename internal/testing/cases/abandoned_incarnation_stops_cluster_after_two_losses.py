#!/usr/bin/env -S python3 -B
"""Steps: a replacement for voter D starts on a new host. A, B and C are down just as it announces itself, so only E hears that. The replacement never counts in a
quorum and is discarded, and E goes down. A, B, C and the original D are restarted, are all leader or replica, and take appends. Then all hosts lose power, and
A and B lose their disks. All five start.
Expected: with two lost disks and all five running, the cluster resumes without an operator, and has every acknowledged event.
Control: no replacement starts."""
from harness import Cluster, expect, run_case
from lib_known import describe_warnings
from lib_takeover import lose_two_disks_after_abandoned_replacement


def check_cluster_resumes():
    cluster = Cluster().start_until_ready()
    acknowledged, (_, _, c, d, e) = lose_two_disks_after_abandoned_replacement(cluster)
    expect(c.try_append(40), "all five voters run and two disks are lost, but no append is acknowledged within 40 s; "
                             f"warnings of the intact C, D and E: {describe_warnings([c, d, e])}")
    c.expect_events(acknowledged, "after the cluster resumed")
    return "the cluster resumed by itself"


run_case(check_cluster_resumes)
