#!/usr/bin/env -S python3 -B
"""Steps: those of restarted_follower_changes_cluster, but the third address in --join belongs to a copy of production, which has the same cluster ID.
Expected (B2): the reader gets no event of the copy, which lacks the last batch of the follower's cache.
Control: the two voters keep running."""
from harness import Cluster, run_case
from lib_known import check_follower_keeps_its_cluster, create_cold_copy


def check_follower_ignores_copy():
    cluster = Cluster().start_until_ready()
    copy = create_cold_copy(cluster).start_until_ready()
    return check_follower_keeps_its_cluster(cluster.start_until_ready(), copy)


run_case(check_follower_ignores_copy)
