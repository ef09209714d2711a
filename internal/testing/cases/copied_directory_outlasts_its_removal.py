#!/usr/bin/env -S python3 -B
"""Steps: while production is powered off, copies of its five volumes run a rehearsal at the same addresses, and are stopped. Production starts, voter-5 by mistake
with the rehearsal's volume. The operator stops voter-5 and starts it with its own directory. If the cluster still waits, all five are restarted.
Expected: all five run with their own intact disks, so the cluster resumes without an attestation.
Control: voter-5 starts with its own directory."""
import signal
import time

from harness import IS_CONTROL, Cluster, expect, list_warnings, run_case, start_members, stop_members
from lib_known import create_cold_copy, cut_power


def check_cluster_resumes():
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("payment", 5)
    copy = create_cold_copy(cluster)
    cut_power(cluster.voters)
    for original, copied in zip(cluster.voters, copy.voters):
        copied.ip = original.ip
    copy.start_until_ready().voters[0].append_events("load-test", 20)
    stop_members(copy.voters, signal.SIGTERM)
    mistaken = cluster.voters[4]
    own_directory = mistaken.data_directory
    mistaken.data_directory = own_directory if IS_CONTROL else copy.voters[4].data_directory
    start_members(cluster.voters)
    time.sleep(8)
    stop_members([mistaken], signal.SIGTERM)
    mistaken.data_directory = own_directory
    mistaken.start_process()
    if not cluster.voters[0].try_append(15):
        stop_members(cluster.voters, signal.SIGTERM)
        start_members(cluster.voters)
        expect(cluster.voters[0].try_append(15), "the copy's directory is gone and all five were restarted, but no append is acknowledged; "
                                                 f"warnings: {list_warnings(cluster.voters)}")
    cluster.voters[0].expect_events(acknowledged, "after the cluster resumed")
    return "the cluster resumed without an attestation"


run_case(check_cluster_resumes)
