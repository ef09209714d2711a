#!/usr/bin/env -S python3 -B
"""Steps: a voter with a removed prefix is stopped until the others have removed its next events. It restarts, deletes its index in order
to copy a checkpoint, and is killed at that moment. No file is damaged.
Expected: `verify` exits with 0. CONTROL=1 kills it once it is ready."""
import os
import time

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, stop_members, wait_until


def get_local_start_offset(voter):
    return voter.get_status().get("archive", {}).get("local_start_offset", 0)


def check_directory_is_intact():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    leader = cluster.find_leader()
    voter = next(member for member in cluster.voters if member is not leader)
    leader.append_events("first", 40, os.urandom(100_000))
    wait_until(lambda: get_local_start_offset(voter) > 0, "a removed prefix")
    stop_members([voter])
    leader.append_events("second", 170, os.urandom(512 << 10))  # More than the voters keep in memory.
    wait_until(lambda: all(get_local_start_offset(member) > 60 for member in cluster.voters if member is not voter), "the removal of offset 60")
    voter.start_process()
    if IS_CONTROL:
        wait_until(voter.is_ready, "the voter to be ready")
    else:
        deadline = time.monotonic() + 60
        # The manifest is absent only during the copy. The log line follows its deletion and stays, so a delayed poll only delays the kill.
        while (voter.data_directory / "index/manifest").exists() and "copying a checkpoint" not in voter.log_path.read_text():
            require(time.monotonic() < deadline, "the voter copied no checkpoint within 60 s")
            time.sleep(0.001)
    stop_members([voter])
    result = run_command(QUORLOG, "verify", voter.data_directory)
    expect(result.returncode == 0, f"verify exited with {result.returncode}: {result.stdout}")
    return "verify called the directory intact"


run_case(check_directory_is_intact)
