#!/usr/bin/env -S python3 -B
"""Steps: a scheduled job runs security.md's `token renew depot-7 --valid-for ...`. Two earlier tokens have expired. The operator revokes the only valid one, and the job runs again.
Expected: it fails, as it does for a name whose only token is revoked. CONTROL=1 revokes the expired tokens too."""
import time

from harness import IS_CONTROL, expect, require, run_case
from lib_guards import SecureCluster, send_http


def check_revocation_persists():
    cluster, token_ids = SecureCluster().start_until_ready(), []
    for validity in ("4s", "4s", "1h"):
        arguments = ["renew", token_ids[-1]] if token_ids else ["create", "--name", "depot-7", "--scope", "append"]
        result = cluster.run_admin_command("token", *arguments, "--valid-for", validity)
        require(result.returncode == 0, result.stderr)
        token_ids.append(result.stderr.split()[-1].strip("."))
    time.sleep(4)
    for token_id in token_ids if IS_CONTROL else token_ids[-1:]:
        require(cluster.run_admin_command("token", "revoke", token_id).returncode == 0, "token revoke failed")
    result = cluster.run_admin_command("token", "renew", "depot-7", "--valid-for", "2160h")
    status_code = result.returncode == 0 and send_http(cluster.gateways[0], result.stdout.strip(), "POST", "/v1/events", b"scan", {"Idempotency-Key": "scan"})[0]
    expect(result.returncode, f"`token renew depot-7` issued a token after the revocation, and its append got {status_code}")
    return result.stderr


run_case(check_revocation_persists)
