#!/usr/bin/env -S python3 -B
"""Steps: after activate, depot-7 gets a new token, and its old one is revoked. An operator whose own admin token has the former key renews depot-7.
Expected: it succeeds, because the revoked token has the former key. CONTROL=1 uses admin/token, which has the current key."""
from pathlib import Path

from harness import IS_CONTROL, expect, run_case
from lib_rotation import VALIDITY, RotatingCluster


def check_renewal_succeeds():
    cluster = RotatingCluster().start_until_ready()
    Path("alice.token").write_text(cluster.create_token("alice", "--scope", "admin"))
    old_id = cluster.run_token_command("create", "--name", "depot-7", "--scope", "append", *VALIDITY)[1]
    cluster.rotate_key("prepare")
    cluster.rotate_key("activate")
    flags = (*VALIDITY, *(() if IS_CONTROL else ("--token-file", "alice.token")))
    cluster.run_token_command("renew", "depot-7", *flags)
    cluster.run_token_command("revoke", old_id)
    result = cluster.run_admin_command("token", "renew", "depot-7", *flags)
    expect(result.returncode == 0, result.stderr)
    return "the renewal succeeded"


run_case(check_renewal_succeeds)
