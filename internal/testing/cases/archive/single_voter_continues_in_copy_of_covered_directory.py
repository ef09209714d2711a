#!/usr/bin/env -S python3 -B
"""Steps: a single voter archives to a directory that is not mounted yet, beyond its local window. A trim writes a checkpoint there, and its grace period ends.
An empty file system is mounted while the voter runs, and five more events follow. The operator then moves the covered contents, as docs/archive.md says.
With CONTROL=1 the file system is mounted from the start.
Expected: the voter warns and uploads nothing to the empty file system. After the move it archives every event, and that archive alone restores them."""
import os
import signal
from pathlib import Path

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, poll_until, run_case, run_required, run_restore, start_members, stop_members, wait_until
from lib_kafka import run_cli
from lib_known import set_voter_count
from lib_trim import append_large_events, trim_log


def mount_archive():
    os.mkdir("shared-file-system")
    run_required("mount", "--bind", "shared-file-system", "archive")


def check_mounted_archive_is_restorable():
    cluster = set_voter_count(Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]), 1)
    if IS_CONTROL:
        mount_archive()
    voter = cluster.start_until_ready().voters[0]
    append_large_events(voter, "payment", 40)
    cluster.wait_until_archived(40)
    run_cli(cluster, "config", "set", "trim-grace-period", "1s")
    trim_log(cluster, 39)
    wait_until(lambda: not any(Path("archive").glob("*/objects/*/000000001-*")) and voter.get_status()["archive"]["local_start_offset"] > 0, "the deletion of the trimmed events")
    if not IS_CONTROL:
        mount_archive()
    append_large_events(voter, "later", 5)
    if not IS_CONTROL:
        expect(poll_until(lambda: voter.get_status()["archive"]["failing"] and voter.get_status().get("warnings"), 60), "the voter does not warn of the empty file system")
        stop_members(cluster.voters, signal.SIGTERM)
        expect(not os.listdir("archive"), f"the voter has written {os.listdir('archive')} to the empty file system")
        run_required("umount", "archive")
        run_required("cp", "--archive", "archive/.", "shared-file-system")
        run_required("mount", "--bind", "shared-file-system", "archive")
        start_members(cluster.voters)
    next(Path("archive").glob("*/unconfirmed")).unlink()
    expect(poll_until(lambda: cluster.get_archive_end_offset() == 45, 60), f"the archive lacks the later events: {voter.get_status().get('warnings')}")
    stop_members(cluster.voters, signal.SIGTERM)
    result = run_restore("--archive", "archive", "--data-dir", "output")
    expect("ends at offset 45" in result.stdout and result.returncode == 0, f"`restore` exited with {result.returncode}: {result.stdout}{result.stderr[:1500]}")
    return "the mounted archive restores every event after the trim"


run_case(check_mounted_archive_is_restorable)
