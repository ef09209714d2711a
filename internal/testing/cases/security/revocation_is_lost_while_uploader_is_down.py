#!/usr/bin/env -S python3 -B
"""Steps: the voter that uploaded last is killed. `quorlog token revoke` then succeeds, with a working archive. All voters' disks are lost
directly after it returns, and the cluster is restored from the archive.
Expected (docs/security.md, Revocation: "cannot be undone"): the token stays refused. CONTROL=1 leaves the uploader running."""
from harness import IS_CONTROL, Cluster, create_archive_flags, expect, poll_until, require, run_case, stop_members, wait_until
from lib_known import SecureCluster, restore_voters


def check_token_stays_revoked():
    cluster = Cluster(voter_flags=create_archive_flags())
    secure = SecureCluster(cluster)
    cluster.start_until_ready()
    secure.run_admin("token", "create", "--name", "contractor", "--scope", "admin", "--output", "token")
    secure.run_admin("append", "first")
    wait_until(lambda: secure.get_archive_status()["end_offset"] == 1, "an upload")
    uploader = secure.get_archive_status()["uploader"]
    stop_members([voter for voter in cluster.voters if voter.name == uploader and not IS_CONTROL])
    output = secure.run_admin("token", "revoke", "contractor")
    stop_members(cluster.voters)
    require((result := restore_voters(cluster, "--archive", "archive")).returncode == 0, f"restore failed: {result.stderr}")
    cluster.start_until_ready()
    expect(poll_until(lambda: set(secure.get_status_codes("token")) <= {401, 403}, 5),
           f"a read and an append with the revoked admin token got {secure.get_status_codes('token')}, expected 401; `token revoke` printed: {output}")
    return "the token is refused after the restore"


run_case(check_token_stays_revoked)
