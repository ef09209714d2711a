#!/usr/bin/env -S python3 -B
"""Steps: a voter moves, and a voter of another cluster takes its address. A wiped voter still has that address in --voters, and hears it first.
Expected: the wiped voter recovers in its own cluster."""
import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, run_case, signal_members, stop_members


def check_wiped_voter_ignores_other_cluster():
    production, staging = Cluster().start_until_ready(), Cluster("staging")
    former, wiped = production.voters[:2]
    production.move_voter(former)
    if not IS_CONTROL:
        staging.voters[0].ip = former.ip
    staging.start_until_ready()
    stop_members([wiped])
    shutil.rmtree(wiped.data_directory)
    signal_members(others := [voter for voter in production.voters if voter is not wiped], signal.SIGSTOP)
    wiped.start_with_flags(*wiped.process.args[2:])
    time.sleep(3)
    signal_members(others, signal.SIGCONT)
    expect(poll_until(wiped.is_ready, 15), f"the wiped voter is in cluster {wiped.get_status().get('cluster_id')}, expected {production.id}: {list_warnings([wiped])}")
    return "the wiped voter recovered in its own cluster"


run_case(check_wiped_voter_ignores_other_cluster)
