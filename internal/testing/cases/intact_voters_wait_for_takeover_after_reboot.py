#!/usr/bin/env -S python3 -B
"""Steps: an image of voter C is taken, and C later reboots. D and E are down during an election and an append. All hosts lose power, and C returns from its image.
All five voters run, and four have intact disks.
Expected: with one lost disk, the cluster resumes without an operator, and has every acknowledged event.
Control: C keeps its disk."""
from harness import Cluster, expect, list_states, run_case
from lib_known import describe_warnings
from lib_takeover import reboot_with_one_rollback


def check_cluster_resumes():
    cluster = Cluster().start_until_ready()
    acknowledged, (a, b, *_) = reboot_with_one_rollback(cluster)
    expect(b.try_append(40), f"all five voters run and one disk is lost, but no append is acknowledged within 40 s; states: {list_states(cluster.voters)}; "
                             f"warnings of the intact A and B: {describe_warnings([a, b])}")
    b.expect_events(acknowledged, "after the cluster resumed")
    return "the cluster resumed by itself"


run_case(check_cluster_resumes)
