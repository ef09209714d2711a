#!/usr/bin/env -S python3 -B
"""Steps: while production is powered off, copies of its five volumes run a rehearsal at the same addresses, and are stopped. Production starts, voter-5 by mistake
with the rehearsal's volume. The operator stops voter-5 and starts it with its own directory.
Expected: all five run with their own intact disks, so the cluster resumes without an attestation.
Control: voter-5 starts with its own directory."""
import signal
import time

from harness import IS_CONTROL, Cluster, expect, list_warnings, run_case, start_members, stop_members
from lib_clone import run_drill
from lib_known import cut_power


def check_cluster_resumes():
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("payment", 5)
    copy = run_drill(cluster)
    cut_power(cluster.voters)
    mistaken = cluster.voters[4]
    own_directory = mistaken.data_directory
    mistaken.data_directory = own_directory if IS_CONTROL else copy.voters[4].data_directory
    start_members(cluster.voters)
    time.sleep(8)
    stop_members([mistaken], signal.SIGTERM)
    mistaken.data_directory = own_directory
    mistaken.start_process()
    expect(cluster.voters[0].try_append(15), f"the copy's directory is gone, but no append is acknowledged; warnings: {list_warnings(cluster.voters)}")
    cluster.voters[0].expect_events(acknowledged, "after the cluster resumed")
    return "the cluster resumed without an attestation"


run_case(check_cluster_resumes)
