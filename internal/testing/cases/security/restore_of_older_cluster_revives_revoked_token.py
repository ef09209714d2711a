#!/usr/bin/env -S python3 -B
"""Steps: cluster A is restored as cluster B, which revokes a token of A and archives the revocation. The operator then returns to A's log,
with `restore --cluster-id A` from the same archive.
Expected (docs/security.md, Revocation: "cannot be undone"): the token stays refused. CONTROL=1 restores B."""
import json

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, poll_until, require, run_case, stop_members, wait_until
from lib_known import SecureCluster, restore_voters


def check_token_stays_revoked():
    cluster = Cluster(voter_flags=create_archive_flags())
    secure = SecureCluster(cluster)

    def archive_and_stop(data, end_offset):
        """Return the cluster ID."""
        secure.run_admin("append", data)
        wait_until(lambda: secure.get_archive_status()["end_offset"] == end_offset, f"the upload of {data}")
        cluster_id = json.loads(secure.send_with_token("credentials/admin/token", "/v1/status")[1])["cluster_id"]
        stop_members(cluster.voters)
        return cluster_id

    def restore_cluster(cluster_id):
        result = restore_voters(cluster, "--archive", "archive", "--cluster-id", cluster_id)
        require(result.returncode == 0, f"restore failed: {result.stderr}")
        cluster.start_until_ready()

    cluster.start_until_ready()
    secure.run_admin("token", "create", "--name", "contractor", "--scope", "admin", "--output", "token")
    first_id = archive_and_stop("first", 1)
    restore_cluster(first_id)
    secure.run_admin("token", "revoke", "contractor")
    second_id = archive_and_stop("second", 2)
    restore_cluster(second_id if IS_CONTROL else first_id)
    expect(poll_until(lambda: set(secure.get_status_codes("token")) <= {401, 403}, 5),
           f"a read and an append with the revoked admin token got {secure.get_status_codes('token')}, expected 401")
    return "the token is refused after the restore"


run_case(check_token_stays_revoked)
