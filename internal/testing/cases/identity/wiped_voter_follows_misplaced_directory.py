#!/usr/bin/env -S python3 -B
"""Steps: one voter starts with the data directory of another running cluster. Another voter is wiped, and hears that one first.
Expected: the wiped voter recovers in its own cluster."""
import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, clone_directory, expect, list_warnings, poll_until, run_case, signal_members, start_members, stop_members


def check_wiped_voter_ignores_misplaced_directory():
    staging, production = Cluster("staging").start_until_ready(), Cluster().start_until_ready()
    mistaken, wiped, *others = production.voters
    stop_members([mistaken, wiped, staging.voters[0]])
    if not IS_CONTROL:
        clone_directory(staging.voters[0].data_directory, mistaken.data_directory)
    shutil.rmtree(wiped.data_directory)
    signal_members(others, signal.SIGSTOP)
    start_members([mistaken, wiped])
    time.sleep(3)
    signal_members(others, signal.SIGCONT)
    expect(poll_until(wiped.is_ready, 15), f"the wiped voter is in cluster {wiped.get_status().get('cluster_id')}, expected {production.id}: {list_warnings([wiped])}")
    return "the wiped voter recovered in its own cluster"


run_case(check_wiped_voter_ignores_misplaced_directory)
