#!/usr/bin/env -S python3 -B
"""Steps: (1) all five directories fail the directory check, as after a move to another file system. The fork is interrupted by a stopped voter.
(2) A single voter moves to another address. (3) A block-level clone starts at the same addresses with --await-fork, and supersedes its parent.
Expected: none serves before `cluster fork`, and each then has every event under a new ID. The superseded parent refuses appends."""
import os
import shutil
import signal

from harness import (Cluster, allocate_ip, clone_directory, create_archive_flags, expect, list_warnings, poll_until, run_case, start_members,
                     stop_members, wait_until)


def expect_fork(cluster, acknowledged, *flags):
    parent_id = cluster.id
    expect(not cluster.voters[0].try_append(2), f"{cluster.name} acknowledged an append before the fork")
    expect("cluster fork" in str(list_warnings(cluster.voters)), f"{cluster.name} warns: {list_warnings(cluster.voters)}")
    error = cluster.run_formation("fork", "--timeout", "30s", *flags)
    expect(not error and cluster.id != parent_id, f"the fork of {cluster.name} printed: {error}")
    acknowledged |= cluster.voters[0].append_events("after", 2)
    cluster.voters[-1].expect_events(acknowledged, f"in the fork of {cluster.name}")


def check_failed_directory_checks():
    cluster = Cluster("remounted").start_until_ready()
    acknowledged = cluster.voters[0].append_events("before", 5)
    stop_members(cluster.voters)
    for voter in cluster.voters:
        os.rename(voter.data_directory, old_directory := f"{voter.data_directory}.old")
        shutil.copytree(old_directory, voter.data_directory)
    blocked_path = cluster.voters[4].data_directory / "fork.tmp"
    blocked_path.mkdir()
    start_members(cluster.voters)
    expect("voter-5" in cluster.run_formation("fork"), "the fork did not name the voter that cannot store it")
    stop_members(cluster.voters)
    blocked_path.rmdir()
    start_members(cluster.voters)
    expect_fork(cluster, acknowledged)


def check_single_voter_moves():
    cluster = Cluster("single")
    cluster.voters = cluster.members = cluster.voters[:1]
    acknowledged = cluster.start_until_ready().voters[0].append_events("before", 5)
    stop_members(cluster.voters)
    cluster.voters[0].ip = allocate_ip()
    start_members(cluster.voters)
    expect_fork(cluster, acknowledged)


def check_clone_supersedes_parent():
    cluster = Cluster("cloned", create_archive_flags()).start_until_ready()
    acknowledged = cluster.voters[0].append_events("before", 5)
    stop_members(cluster.voters, signal.SIGTERM)
    original_directories = [voter.data_directory for voter in cluster.voters]
    for voter in cluster.voters:
        clone_directory(voter.data_directory, clone := voter.data_directory.with_suffix(".clone"))
        voter.data_directory, voter.flags = clone, ["--await-fork"]
        voter.replace_runtime_directory()
    start_members(cluster.voters)
    expect_fork(cluster, acknowledged, "--supersede")
    cluster.wait_until_archived(len(acknowledged))
    expect(poll_until(lambda: any(os.path.isfile(f"{entry.path}/successors/{cluster.id}") for entry in os.scandir("archive")), 10),
           "the fork did not record that it supersedes its parent")
    stop_members(cluster.voters)
    for voter, directory in zip(cluster.voters, original_directories):
        voter.data_directory, voter.flags = directory, []
        voter.replace_runtime_directory()
    start_members(cluster.voters)
    wait_until(lambda: all(voter.get_status().get("has_quorum") for voter in cluster.voters), "the parent to elect a leader")
    expect(not cluster.voters[0].try_append(2), "the superseded parent acknowledged an append")


def check_forks_recover():
    check_failed_directory_checks()
    check_single_voter_moves()
    check_clone_supersedes_parent()
    return "each fork has every event"


run_case(check_forks_recover)
