#!/usr/bin/env -S python3 -B
"""Steps: the voters' directories are backed up. The cluster then archives 20 more events, or only a token revocation, and is lost.
The operator starts the backups at new addresses with the same archive, and runs `cluster fork --supersede`.
Expected: the fork is refused, and names `quorlog restore`, because it would drop what the archive has. CONTROL=1 takes the backups last, and the fork succeeds."""
import shutil
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, run_case, run_required, start_members, stop_members
from lib_known import SecureCluster, set_voter_count


def check_fork(name, is_revocation):
    production, recovery = (set_voter_count(Cluster(f"{name}-{role}", create_archive_flags(), creation_flags=["--share-archive"]), 1) for role in ("old", "new"))
    shutil.rmtree("credentials", ignore_errors=True)
    secure = SecureCluster(production)
    original, copy = production.voters[0], recovery.voters[0]
    copy.ip, copy.flags, copy.tls_context = original.ip, [*original.flags, "--await-fork"], original.tls_context
    production.start_until_ready()
    Path("token").write_text(secure.run_admin("token", "create", "--name", "contractor", "--scope", "read,append"))
    secure.run_admin("append", "first")

    def back_up_voter():
        stop_members([original], signal.SIGTERM)
        run_required(QUORLOG, "backup", original.data_directory, "--output", copy.data_directory)
        production.start_until_ready()

    if not IS_CONTROL:
        back_up_voter()
    if is_revocation:
        secure.run_admin("token", "revoke", "contractor")
    else:
        for index in range(20):
            secure.run_admin("append", f"payment-{index}")
    stop_members([original], signal.SIGTERM)
    if IS_CONTROL:
        run_required(QUORLOG, "backup", original.data_directory, "--output", copy.data_directory)
    start_members([copy])
    error = recovery.run_formation("fork", "--supersede", "--timeout", "30s")
    if IS_CONTROL or error:
        expect(not error if IS_CONTROL else "quorlog restore" in error, f"`cluster fork` printed {error}")
        stop_members([copy])
        return ""
    fault = f"the revoked token gets {secure.get_status_codes('token')}" if is_revocation else f"the log has {copy.get_own_status()['end_offset']} of 21 archived events"
    stop_members([copy])
    return fault


def check_archived_batches_are_kept():
    faults = list(filter(None, [check_fork("events", False), check_fork("revocation", True)]))
    expect(not faults, f"`cluster fork --supersede` succeeded: {faults}")
    return "only copies with all that the archive has supersede their cluster"


run_case(check_archived_batches_are_kept)
