#!/usr/bin/env -S python3 -B
"""Steps: five copies wait for a fork, and `cluster fork` runs on each of their hosts at once. The operator then repeats it.
Expected: all voters are in one fork, which has the events."""
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_command, start_members, stop_members, wait_until


def run_fork(voter):
    return run_command(QUORLOG, "cluster", "fork", "--rehearsal", "--servers", voter.address, "--timeout", "10s")


def check_concurrent_forks():
    production = Cluster().start_until_ready()
    acknowledged = production.voters[0].append_events("payment", 5)
    stop_members(production.voters, signal.SIGTERM)
    for attempt in range(8):
        staging = Cluster(f"staging-{attempt}")
        for original, copy in zip(production.voters, staging.voters):
            shutil.copytree(original.data_directory, copy.data_directory)
        start_members(staging.voters)
        wait_until(lambda: all(voter.get_status().get("fork") for voter in staging.voters), "the copies to wait")
        with ThreadPoolExecutor(1 if IS_CONTROL else 5) as pool:
            printed_ids = {result.stdout.strip() for result in pool.map(run_fork, staging.voters)} - {""}
        repeat = run_fork(staging.voters[0])
        cluster_ids = [voter.get_status().get("cluster_id") for voter in staging.voters]
        expect(printed_ids | set(cluster_ids) == {repeat.stdout.strip()}, f"in attempt {attempt} the voters are in the clusters {cluster_ids}, and a repeat printed {repeat.stderr}")
        staging.voters[0].expect_events(acknowledged, "after the fork")
        stop_members(staging.voters)
        shutil.rmtree(staging.name)
    return "concurrent commands made one fork"


run_case(check_concurrent_forks)
