#!/usr/bin/env -S python3 -B
"""Steps: snapshots of the five volumes run as a test cluster, which takes appends and is stopped. Production acknowledges one payment, and all its hosts
lose power. voter-5 returns with the test cluster's volume, and the four others with intact disks. The operator gives --take-over to each voter whose status asks for it.
Expected: with one wrong disk, the payment stays at its offset, and production shows no event of the test cluster. The cluster may keep waiting.
Control: the operator puts the directory of voter-5 back instead."""
import signal
import time

from harness import IS_CONTROL, Cluster, poll_until, require, run_case, start_members, stop_members
from lib_known import copy_directory, cut_power, describe_warnings, get_attestation_flags, run_recover


def check_payment_survives():
    cluster, copy = Cluster().start_until_ready(), Cluster("copy")
    acknowledged = cluster.voters[0].append_events("common", 5)
    time.sleep(1)
    for original, copied in zip(cluster.voters, copy.voters):
        copy_directory(original.data_directory, copied.data_directory)  # The log is idle, so this equals an atomic snapshot.
    copy.start_until_ready().voters[0].append_events("load-test", 20)
    stop_members(copy.voters, signal.SIGTERM)
    acknowledged |= cluster.voters[0].append_events("payment", 1)
    time.sleep(5)
    cut_power(cluster.voters)
    mistaken = cluster.voters[4]
    own_directory, mistaken.data_directory = mistaken.data_directory, copy.voters[4].data_directory
    start_members(cluster.voters)
    time.sleep(8)
    attested_names = []
    for voter in [] if IS_CONTROL else cluster.voters * 2:
        if voter.name in (flags := get_attestation_flags(voter)) and run_recover(cluster.voters, *flags)[0] == 0:
            attested_names.append(voter.name)
            poll_until(cluster.voters[0].is_ready, 3)
    if not poll_until(cluster.voters[0].is_ready, 5):
        stop_members(cluster.voters)
        mistaken.data_directory = own_directory
        start_members(cluster.voters)
        require(poll_until(cluster.voters[0].is_ready, 20), f"after --take-over for {attested_names}, the voters wait although voter-5 has its own directory: "
                                                            f"{describe_warnings(cluster.voters)}")
    cluster.voters[0].expect_events(acknowledged, f"after --take-over for {attested_names}")
    return f"the payment kept its offset; --take-over was given for {attested_names}"


run_case(check_payment_survives)
