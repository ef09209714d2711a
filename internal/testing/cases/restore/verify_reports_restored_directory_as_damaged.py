#!/usr/bin/env -S python3 -B
"""Steps: `quorlog restore --source DIR --data-dir restored` without an archive, and then `quorlog verify restored`, as an operator
would run after copying the directory to each voter.
Expected (docs/cli.md, verify): the intact directory is reported as intact, with exit code 0.
CONTROL=1 restores from the archive too, so the directory does not start at offset 0."""
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require_restore, run_case, run_command, stop_members


def check_restored_directory_is_intact():
    cluster = Cluster(voter_flags=create_archive_flags() if IS_CONTROL else []).start_until_ready()
    cluster.voters[0].append_events("event", 10)
    stop_members(cluster.members, signal.SIGTERM)
    archive_flags = ["--archive", "archive"] if IS_CONTROL else []
    require_restore("--source", cluster.voters[0].data_directory, "--data-dir", "restored", *archive_flags)
    result = run_command(QUORLOG, "verify", "restored")
    expect(result.returncode == 0, f"verify exited with {result.returncode}: {result.stdout} {result.stderr}")
    return "verify reports the restored directory as intact"


run_case(check_restored_directory_is_intact)
