#!/usr/bin/env -S python3 -B
"""Steps: the old voter returns between `restore --supersede` and `cluster create`. It revokes a token, acknowledges no event, and archives that when it stops.
Expected: `cluster create` refuses, or the token stays revoked. CONTROL=1 revokes the token before the restore."""
import signal
from pathlib import Path

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, require_restore, run_case, start_members, stop_members, wait_until
from lib_known import SecureCluster, set_voter_count


def check_token_stays_revoked():
    old, new = (set_voter_count(Cluster(name, create_archive_flags()), 1) for name in ("production", "recovery"))
    secure, original, restored = SecureCluster(old), old.voters[0], new.voters[0]
    restored.ip, restored.flags, restored.tls_context = original.ip, original.flags, original.tls_context
    old.start_until_ready()
    Path("token").write_text(secure.run_admin("token", "create", "--name", "contractor", "--scope", "read,append"))
    secure.run_admin("append", "first")
    stop_members(old.voters, signal.SIGTERM)

    def restore_voter():
        require_restore("--archive", "archive", "--supersede", "--data-dir", restored.data_directory)

    def revoke_token():
        old.start_until_ready()
        secure.run_admin("token", "revoke", "contractor")
        stop_members(old.voters, signal.SIGTERM)

    for run_step in (revoke_token, restore_voter) if IS_CONTROL else (restore_voter, revoke_token):
        run_step()
    start_members(new.voters)
    if new.creation_error:
        require(not IS_CONTROL and "--accept-loss" in new.creation_error, f"`cluster create` printed {new.creation_error}")
        return "`cluster create` refused"
    wait_until(restored.is_ready, "the restored voter to be ready")
    status_codes = secure.get_status_codes("token")
    expect(status_codes == [401, 401], f"`cluster create` succeeded, and a read and an append with the revoked token get {status_codes}")
    return "the token stays revoked"


run_case(check_token_stays_revoked)
