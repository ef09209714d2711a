#!/usr/bin/env -S python3 -B
"""Steps: a clone of all five directories runs at the same addresses, with its own archive, and appends.
Production appends until its windows have passed that position. All its hosts then reboot during an outage of the archive,
voter-5 with the copy's directory.
Expected: voter-5 names no missing voters, as all run, points to a clone of the cluster, and refuses the attestation. Its peers do not advise starting it.
Once its directory is emptied, the cluster resumes with every event."""
import os
import shutil

from harness import Cluster, clone_directory, create_archive_flags, expect, list_states, list_warnings, poll_until, run_case, start_members, stop_members, wait_until
from lib_clone import run_drill
from lib_design import append_random_events, get_local_start_offset
from lib_known import get_requested_attestation


def check_warning():
    production = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    acknowledged = production.voters[0].append_events("first", 10)
    production.wait_until_archived(10)
    shutil.copytree("archive", "archive-of-copy")
    cloned = run_drill(production, transfer_count=8, voter_flags=["--archive", os.path.abspath("archive-of-copy")]).voters[4]

    current, foreign = production.voters[:4], production.voters[4]
    start_members(current)
    acknowledged |= append_random_events(current[0], "second", 150, 64 << 10)
    wait_until(lambda: min(map(get_local_start_offset, current)) > 100, "the removal of the first 100 events")
    leader = production.find_leader()
    current.sort(key=lambda voter: voter is not leader)
    stop_members(current[2:])
    leader.try_append(0, "in-flight")  # Reaches only two voters, so the logs end differently, as after a power loss under load.
    stop_members(current[:2])
    clone_directory(cloned.data_directory, foreign.data_directory)
    for voter in production.voters:
        voter.replace_runtime_directory()
    os.rename("archive", "archive.unreachable")
    start_members(production.voters)
    wait_until(lambda: all(voter.get_status() for voter in production.voters), "all voters to run")
    is_explained = poll_until(lambda: any("a clone of the cluster" in warning for warning in list_warnings([foreign])), 10)
    warnings = list_warnings([foreign])
    summary = f"{foreign.name} warns {warnings}"
    expect(is_explained and not any("start ," in warning for warning in warnings), summary)
    expect(not get_requested_attestation(foreign), f"{foreign.name} accepts the attestation that it calls false; {summary}")
    expect(poll_until(lambda: not any("start voter-" in warning for warning in list_warnings(current)), 5), f"all voters run, but the peers warn {list_warnings(current)}")
    os.rename("archive.unreachable", "archive")
    stop_members([foreign])
    shutil.rmtree(foreign.data_directory)
    foreign.start_process()
    expect(current[0].try_append(20), f"no append after the archive returned and the copy's directory was emptied; the states are {list_states(production.voters)}, the warnings {list_warnings(production.voters)}; before, {summary}")
    stored = {}
    while page := current[0].read_events(f"from={len(stored)}&limit=1000"):
        stored |= {event["offset"]: event["request_id"] for event in page}
    expect(acknowledged.items() <= stored.items(), f"events are missing; {summary}")
    return summary


run_case(check_warning)
