#!/usr/bin/env -S python3 -B
"""Steps: production uploads more events after a block-level clone of its disks. The clone runs at its addresses without a fork, and trims.
Expected (docs/trim.md): the clone deletes no object, and warns. Production deletes its own trimmed objects once the clone's history is released."""
import glob
import os
import re
from pathlib import Path

from harness import QUORLOG, Cluster, clone_directory, create_archive_flags, expect, list_warnings, poll_until, run_case, run_required, stop_members
from lib_kafka import run_cli
from lib_trim import append_large_events, expect_log, trim_log


def restart_on_disks(cluster, directory):
    stop_members(cluster.voters)
    for voter in cluster.voters:
        voter.data_directory = Path(directory, voter.name).resolve()
        voter.replace_runtime_directory()
    cluster.start_until_ready()


def trim_until_blocked(cluster, object_path):
    """Return the name of the other history."""
    def find_history():
        return re.search(r"trimmed events: .*--history ([\w-]+)", str(list_warnings(cluster.voters)))

    run_cli(cluster, "config", "set", "trim-grace-period", "1s")
    trim_log(cluster, 25)
    result = poll_until(lambda: not os.path.exists(object_path) or find_history(), 60)
    expect(os.path.exists(object_path), "the trim deleted an object of the other history")
    expect(result, "no warning names the other history")
    return result[1]


def check_clone_deletes_nothing():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"]).start_until_ready()
    acknowledged = append_large_events(cluster.voters[0], "old", 30)
    cluster.wait_until_archived(30)
    first_path = min(glob.glob("archive/*/objects/*/*"))
    stop_members(cluster.voters)
    for voter in cluster.voters:
        clone_directory(voter.data_directory, f"clone/{voter.name}")
    acknowledged |= append_large_events(cluster.start_until_ready().voters[0], "later", 10)
    cluster.wait_until_archived(40)

    restart_on_disks(cluster, "clone")
    trim_until_blocked(cluster, first_path)
    restart_on_disks(cluster, "production")
    expect_log(cluster.voters[0], acknowledged, 0, "in production")
    run_required(QUORLOG, "archive", "release", cluster.get_id(), "--archive", "archive", "--history", trim_until_blocked(cluster, first_path))
    expect(poll_until(lambda: not os.path.exists(first_path), 60), "the release led to no deletion")
    return "the objects stayed until the other history was released"


run_case(check_clone_deletes_nothing)
