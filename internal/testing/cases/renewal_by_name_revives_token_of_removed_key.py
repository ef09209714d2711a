#!/usr/bin/env -S python3 -B
"""Steps: security.md's rotation of the token key, with `token renew depot-7` after activate. After finish, the operator revokes depot-7's only working token.
The scheduled `token renew depot-7 --valid-for 2160h` then runs.
Expected: it fails, as in renewal_by_name_undoes_revocation. CONTROL=1 also revokes the token of the removed key."""
import signal
import time

from harness import IS_CONTROL, QUORLOG, expect, require, run_case, run_required, signal_members
from lib_guards import SecureCluster, send_http


def check_revocation_persists():
    cluster = SecureCluster().start_until_ready()

    def rotate_key(*arguments):
        run_required(QUORLOG, "credentials", "rotate", *arguments)
        signal_members(cluster.members, signal.SIGHUP)
        time.sleep(1.5)

    def issue_token(*arguments):
        result = cluster.run_admin_command("token", *arguments)
        require(result.returncode == 0, result.stderr)
        return result.stdout.strip(), result.stderr.split()[-1].strip(".")

    def append_event(token):
        return send_http(cluster.gateways[0], token, "POST", "/v1/events", b"scan", {"Idempotency-Key": "scan"})[0]

    old_token, old_id = issue_token("create", "--name", "depot-7", "--scope", "append", "--valid-for", "2160h")
    rotate_key("prepare", "--only", "token")
    rotate_key("activate")
    new_token, new_id = issue_token("renew", "depot-7")
    rotate_key("finish")
    for token_id in [new_id, old_id] if IS_CONTROL else [new_id]:
        require(cluster.run_admin_command("token", "revoke", token_id).returncode == 0, "token revoke failed")
    require([append_event(old_token), append_event(new_token)] == [401, 401], "a token of depot-7 still works")
    result = cluster.run_admin_command("token", "renew", "depot-7", "--valid-for", "2160h")
    expect(result.returncode, f"`token renew depot-7` issued a token after the revocation, and its append got {result.returncode or append_event(result.stdout.strip())}")
    return result.stderr


run_case(check_revocation_persists)
