#!/usr/bin/env -S python3 -B
"""Steps: security.md's rotation of the token key, with `token renew depot-7` after activate. After finish, the operator revokes depot-7's only working token.
The scheduled `token renew depot-7 --valid-for 2160h` then runs.
Expected: it fails, as in renewal_by_name_undoes_revocation. CONTROL=1 also revokes the token of the removed key."""
from harness import IS_CONTROL, expect, require, run_case
from lib_guards import send_http
from lib_rotation import RotatingCluster


def check_revocation_persists():
    cluster = RotatingCluster().start_until_ready()

    def issue_token(*arguments):
        result = cluster.run_admin_command("token", *arguments)
        require(result.returncode == 0, result.stderr)
        return result.stdout.strip(), result.stderr.split()[-1].strip(".")

    def append_event(token):
        return send_http(cluster.gateways[0], token, "POST", "/v1/events", b"scan", {"Idempotency-Key": "scan"})[0]

    old_token, old_id = issue_token("create", "--name", "depot-7", "--scope", "append", "--valid-for", "2160h")
    cluster.rotate_key("prepare")
    cluster.rotate_key("activate")
    new_token, new_id = issue_token("renew", "depot-7")
    cluster.rotate_key("finish")
    for token_id in [new_id, old_id] if IS_CONTROL else [new_id]:
        require(cluster.run_admin_command("token", "revoke", token_id).returncode == 0, "token revoke failed")
    require([append_event(old_token), append_event(new_token)] == [401, 401], "a token of depot-7 still works")
    result = cluster.run_admin_command("token", "renew", "depot-7", "--valid-for", "2160h")
    expect(result.returncode, f"`token renew depot-7` issued a token after the revocation, and its append got {result.returncode or append_event(result.stdout.strip())}")
    return result.stderr


run_case(check_revocation_persists)
