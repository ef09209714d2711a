#!/usr/bin/env -S python3 -B
"""Steps: `token create --name admin --scope admin --valid-for 1h` shares its name with the permanent token of `init`. `token renew admin` runs without --valid-for.
Expected: the new token expires with the one-hour token, and the ID works too. CONTROL=1 uses a name that no other token has."""
import json

from harness import IS_CONTROL, expect, require, run_case
from lib_guards import SecureCluster


def check_expiry_is_unambiguous():
    cluster, name = SecureCluster().start_until_ready(), "operator" if IS_CONTROL else "admin"
    created = cluster.run_admin_command("token", "create", "--name", name, "--scope", "admin", "--valid-for", "1h")
    require(created.returncode == 0, created.stderr)
    result = cluster.run_admin_command("token", "renew", name)
    expect(result.returncode == 0, f"`token renew {name}` exited with {result.returncode}: {result.stderr}")
    expiries = {token["id"]: token.get("expires_at") for token in json.loads(cluster.run_admin_command("token", "list", "--json").stdout)["tokens"]}
    original, renewed = (expiries[command.stderr.split()[-1].strip(".")] for command in (created, result))
    expect(renewed and renewed == original, f"the renewed token expires at {renewed}, expected {original}")
    by_id = cluster.run_admin_command("token", "renew", created.stderr.split()[-1].strip("."))
    expect(by_id.returncode == 0, f"the renewal by ID failed: {by_id.stderr}")
    return result.stderr


run_case(check_expiry_is_unambiguous)
