#!/usr/bin/env -S python3 -B
"""Steps: depot-7 has a token without an expiry (the default). The token key rotates, and the name gets a token with an expiry. Shortly before that
expires, the scheduled renewal issues its successor, which the operator revokes. `token renew depot-7 --valid-for 2160h` runs again.
Expected: it fails, as it does without the dead token of the removed key. CONTROL=1 gives the first token an expiry."""
from harness import IS_CONTROL, expect, require, run_case
from lib_rotation import VALIDITY, RotatingCluster


def check_revocation_persists():
    cluster = RotatingCluster().start_until_ready()
    old_token, _ = cluster.run_token_command("create", "--name", "depot-7", "--scope", "append", *(("--valid-for", "1h") if IS_CONTROL else ()))
    cluster.rotate_key("prepare")
    cluster.rotate_key("activate")
    cluster.run_token_command("renew", "depot-7", "--valid-for", "2h")
    cluster.rotate_key("finish")
    latest_token, latest_id = cluster.run_token_command("renew", "depot-7", *VALIDITY)
    cluster.run_token_command("revoke", latest_id)
    require([cluster.append_event(old_token), cluster.append_event(latest_token)] == [401, 401], "the first or the revoked token still works")
    result = cluster.run_admin_command("token", "renew", "depot-7", *VALIDITY)
    expect(result.returncode, f"depot-7's access would end in 2h, but the renewal issued a token for 2160h, whose append got {result.returncode or cluster.append_event(result.stdout.strip())}")
    return result.stderr


run_case(check_revocation_persists)
