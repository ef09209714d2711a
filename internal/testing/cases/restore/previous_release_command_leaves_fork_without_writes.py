#!/usr/bin/env -S python3 -B
"""Steps: a cluster of this release moves to other addresses, as docs/moving-sites.md describes. The operator's workstation still has v0.4.0, and runs
`cluster fork --supersede` with it. With CONTROL=1 the command is of this release.
Expected (docs/cli.md): the command fails, or else the new cluster acknowledges appends."""
import os

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, get_last_line, list_warnings, run_case, run_command, start_members
from lib_known import create_cold_copy

REVISION = "26864944"


def check_successful_fork_serves():
    old = Cluster("production", create_archive_flags()).start_until_ready()
    old.voters[0].append_events("payment", 5)
    old.wait_until_archived(5)
    new = create_cold_copy(old)
    new.voter_flags, new.creates_automatically = create_archive_flags(), False
    start_members(new.voters)
    executable = QUORLOG if IS_CONTROL else os.path.abspath(f"bin/quorlog-{REVISION}")
    result = run_command(executable, "cluster", "fork", "--supersede", "--servers", new.servers, "--timeout", "60s")
    if result.returncode and not IS_CONTROL:
        return f"the command failed: {get_last_line(result.stderr)}"
    expect(new.voters[0].try_append(10), f"the command exited with {result.returncode}, and no append is acknowledged: {list_warnings(new.voters)}")
    return "the fork acknowledges appends"


run_case(check_successful_fork_serves, revisions=[REVISION])
