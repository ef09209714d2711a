#!/usr/bin/env -S python3 -B
"""Steps: two clusters have the same voter names, and the new one has taken the address of a voter that the old one has lost. That voter is wiped,
and starts while its own cluster is paused. Its --voters has no address of the old cluster.
Expected: it acknowledges nothing in the old cluster, and recovers in its own."""
import shutil
import signal

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, run_case, signal_members, stop_members


def check_wiped_voter_stays_in_its_cluster():
    old = Cluster("old").start_until_ready()
    stop_members(old.voters if IS_CONTROL else old.voters[:1])
    production = Cluster()
    wiped, others = production.voters[0], production.voters[1:]
    wiped.ip = old.voters[0].ip
    signal_members([] if IS_CONTROL else old.voters[1:], signal.SIGSTOP)
    acknowledged = production.start_until_ready().voters[0].append_events("before", 3)
    signal_members([] if IS_CONTROL else old.voters[1:], signal.SIGCONT)

    stop_members([wiped])
    shutil.rmtree(wiped.data_directory)
    signal_members(others, signal.SIGSTOP)
    wiped.start_process()
    poll_until(wiped.is_ready, 6)
    signal_members(others, signal.SIGCONT)
    receipt = wiped.try_append(20, "payment")
    cluster_id = wiped.get_status().get("cluster_id")
    expect(cluster_id == production.id, f"the wiped voter is in cluster {cluster_id}, expected {production.id}, and acknowledged {receipt}")
    expect(receipt, f"the wiped voter acknowledges no append: {list_warnings([wiped])}")
    others[0].expect_events(acknowledged | receipt, "in production")
    return "the wiped voter joined the cluster of its --voters"


run_case(check_wiped_voter_stays_in_its_cluster)
