#!/usr/bin/env -S python3 -B
"""Steps: the leader stores an append of 30 events that never commits, and all voters crash. The other four return, and acknowledge 20 events at offsets 5 to 24.
Their manifest states that commit, and they are lost before the next upload. The operator restores from the archive and the former leader's directory, with
`--min-end-offset 25` and without --accept-loss. With CONTROL=1 the leader has no uncommitted events.
Expected (docs/archive.md, "The plan"; docs/failover.md, step 3): `restore` refuses, because the manifest and --min-end-offset show events that no source has."""
import json
import signal
from pathlib import Path

from harness import (IS_CONTROL, QUORLOG, Cluster, are_ready, create_archive_flags, expect, get_last_line, require, run_case, run_command, start_members, stop_members,
                     wait_until)
from lib_failover import crash_with_uncommitted_tail
from lib_known import copy_directory, find_leader_among


def check_plan_lists_committed_events():
    old = Cluster("production", create_archive_flags()).start_until_ready()
    acknowledged = old.voters[0].append_events("before", 5)
    old.wait_until_archived(5)
    leader, replicas = crash_with_uncommitted_tail(old, 0 if IS_CONTROL else 30)

    def read_manifest():
        return json.loads(Path("archive", old.id, "manifest").read_text().splitlines()[0])

    old.voter_flags = create_archive_flags("1h")  # A new leader writes the manifest at once, and the events wait for their upload.
    start_members(replicas)
    wait_until(lambda: are_ready(replicas), "a quorum of the old voters")
    acknowledged |= replicas[0].append_events("after", 20)
    stop_members([find_leader_among(replicas)], signal.SIGKILL)
    wait_until(lambda: read_manifest()["commit_end_offset"] == 25, "the manifest to state the commit of 25 events")
    stop_members([voter for voter in replicas if voter.is_running()])
    require(read_manifest()["last_object"]["end_offset"] == 5, f"the manifest is {read_manifest()}")

    command = [QUORLOG, "restore", "--archive", "archive", "--source", leader.data_directory]
    plan = json.loads(run_command(*command, "--json").stdout)
    result = run_command(*command, "--cluster-id", old.id, "--end-offset", plan["end_offset"], "--min-end-offset", 25, "--rehearsal", "--data-dir", "output")  # --supersede does the same, after 60 s.
    if result.returncode:
        expect(plan["losses"], "the plan lists no loss")
        return f"`restore` refused: {get_last_line(result.stderr)}"
    new = Cluster("recovery", create_archive_flags())
    for voter in new.voters:
        copy_directory("output", voter.data_directory)
    new.start_until_ready().voters[0].expect_events(
        acknowledged, f"the manifest states a commit through offset 25, and the plan lists the losses {plan['losses']}; after `restore --min-end-offset 25` without --accept-loss")
    return "the new cluster has every acknowledged event"


run_case(check_plan_lists_committed_events)
