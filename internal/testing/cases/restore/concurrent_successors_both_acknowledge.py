#!/usr/bin/env -S python3 -B
"""Steps: two sites start on one output of `restore --supersede`, and `cluster create` runs for both at the same moment.
Expected: at most one of them acknowledges appends. CONTROL=1 runs the second command after the first cluster has uploaded an event."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, require_restore, run_case, start_members, stop_members, wait_until
from lib_known import copy_directory, set_voter_count


def check_one_successor_acknowledges():
    parent, *sites = (set_voter_count(Cluster(name, create_archive_flags()), 1) for name in ("production", "east", "west"))
    parent.start_until_ready().voters[0].append_events("payment", 5)
    parent.wait_until_archived(5)
    stop_members(parent.voters)
    require_restore("--archive", "archive", "--supersede", "--data-dir", "output")
    for site in sites:
        site.creates_automatically = False
        copy_directory("output", site.voters[0].data_directory)
        start_members(site.voters)
        wait_until(site.voters[0].get_status, f"the voter of {site.name} to answer")

    def create_site(site):
        error = site.run_formation("create")
        if IS_CONTROL and not error:
            site.voters[0].append_events("first", 1)
            site.wait_until_archived(6)
        return error

    with ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
        errors = list(pool.map(create_site, sites))
    require(not all(errors), f"both commands failed: {errors}")
    time.sleep(5)  # A voter looks for successors once a second.
    receipts = [site.voters[0].try_append(2, site.name) for site in sites]
    expect(not all(receipts), f"both successors acknowledge appends: {receipts}")
    return "one successor acknowledges appends"


run_case(check_one_successor_acknowledges)
