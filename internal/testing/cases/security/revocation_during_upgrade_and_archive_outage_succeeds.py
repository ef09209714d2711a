#!/usr/bin/env -S python3 -B
"""Steps: a secure cluster is in an upgrade from v0.4.0, and only voter-1 still runs that. The archive is read-only. This release's `token revoke` runs.
Expected (docs/security.md, Revocation: "With an archive, the command then waits until that has the revocation. After `--timeout` it fails"): it fails or warns.
Control: voter-1 runs this release too."""
import os

from harness import IS_CONTROL, create_archive_flags, expect, run_case, run_command, run_required, wait_until
from lib_guards import SecureCluster

PREVIOUS_RELEASE = "26864944"


def check_revocation_reports_outage():
    cluster = SecureCluster(gateway_count=0, voter_flags=create_archive_flags())
    run_required("mount", "--bind", "archive", "archive")
    if not IS_CONTROL:
        cluster.voters[0].executable = os.path.abspath(f"bin/quorlog-{PREVIOUS_RELEASE}")
    cluster.start_until_ready()
    cluster.create_token("contractor", "--scope", "admin")
    wait_until(lambda: cluster.run_admin_command("append", "--request-id", "first-scan", "scan").returncode == 0, "an append")
    cluster.wait_until_archived(1)
    wait_until(lambda: run_command("mount", "-o", "remount,bind,ro", "archive").returncode == 0, "the archive to become read-only")
    result = cluster.run_admin_command("token", "revoke", "contractor", "--timeout", "5s")
    expect(result.returncode or result.stderr, f"the archive is read-only, and `token revoke` exited with 0 and printed only {result.stdout!r}")
    return f"token revoke exited with {result.returncode}: {result.stderr}"


run_case(check_revocation_reports_outage, revisions=[PREVIOUS_RELEASE])
