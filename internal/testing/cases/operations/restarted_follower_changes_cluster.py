#!/usr/bin/env -S python3 -B
"""Steps: a follower has served 10 production events to an HTTP reader. Its --join has two production voters, and a third address that now belongs
to a staging cluster. The two voters are down, while production continues with the other three. The follower restarts on its data directory with the
same flags, and the two voters return. The reader continues at its next_offset.
Expected: the reader gets no staging event. The follower's cache names the production cluster, and only one address of three says otherwise.
Control: the two voters keep running."""
from harness import Cluster, run_case
from lib_known import check_follower_keeps_its_cluster

run_case(lambda: check_follower_keeps_its_cluster(Cluster().start_until_ready(), Cluster("staging").start_until_ready()))
