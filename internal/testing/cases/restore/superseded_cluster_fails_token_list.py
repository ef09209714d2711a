#!/usr/bin/env -S python3 -B
"""Steps: a secure cluster is superseded, and returns. The operator runs `token list` there, to see its tokens and revocations.
With CONTROL=1 the restore is a rehearsal.
Expected (docs/failover.md): the superseded cluster "still serves reads", and answers a write with `superseded`."""
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, require_restore, run_case, run_command, start_members, stop_members, wait_until
from lib_known import SecureCluster, copy_directory, set_voter_count


def check_tokens_are_listed():
    old, new = (set_voter_count(Cluster(name, create_archive_flags()), 3) for name in ("production", "recovery"))
    secure = SecureCluster(old)
    start_members(old.voters)
    secure.run_admin("append", "paid")
    secure.run_admin("token", "list")
    wait_until(lambda: secure.get_archive_status().get("end_offset") == 1, "the upload")
    stop_members(old.voters, signal.SIGTERM)
    require_restore("--archive", "archive", *["--supersede"] * (not IS_CONTROL), "--data-dir", "output")
    for original, restored in zip(old.voters, new.voters):
        restored.ip, restored.flags = original.ip, original.flags
        copy_directory("output", restored.data_directory)
    start_members(new.voters)
    require(not new.creation_error, new.creation_error)
    stop_members(new.voters, signal.SIGTERM)
    start_members(old.voters)
    wait_until(lambda: run_command(QUORLOG, "read", *secure.admin_flags).returncode == 0, "the old cluster to serve reads")
    result = run_command(QUORLOG, "token", "list", *secure.admin_flags)
    expect(result.returncode == 0, f"`token list` exited with {result.returncode}: {result.stderr}")
    return "the old cluster lists its tokens"


run_case(check_tokens_are_listed)
