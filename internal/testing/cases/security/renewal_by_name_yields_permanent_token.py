#!/usr/bin/env -S python3 -B
"""Steps: `token create --name admin --scope admin --valid-for 1h` shares its name with the permanent token of `init`. `token renew admin` runs without --valid-for.
Expected: it refuses the name, and accepts the ID. CONTROL=1 uses a name that no other token has, which it accepts."""
from harness import IS_CONTROL, expect, require, run_case
from lib_guards import SecureCluster


def check_expiry_is_unambiguous():
    cluster, name = SecureCluster().start_until_ready(), "operator" if IS_CONTROL else "admin"
    created = cluster.run_admin_command("token", "create", "--name", name, "--scope", "admin", "--valid-for", "1h")
    require(created.returncode == 0, created.stderr)
    result = cluster.run_admin_command("token", "renew", name)
    expect(result.returncode == 0 if IS_CONTROL else "expire at different times" in result.stderr, f"`token renew {name}` exited with {result.returncode}: {result.stderr}")
    by_id = cluster.run_admin_command("token", "renew", created.stderr.split()[-1].strip("."))
    expect(by_id.returncode == 0, f"the renewal by ID failed: {by_id.stderr}")
    return result.stderr


run_case(check_expiry_is_unambiguous)
