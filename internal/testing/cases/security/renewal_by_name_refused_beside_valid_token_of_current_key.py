#!/usr/bin/env -S python3 -B
"""Steps: depot-7 has a token without an expiry. The token key rotates, with `token renew depot-7 --valid-for 2160h` after activate. After finish, the
operator renews again and revokes the superseded token. The next renewal runs. TIE=1 has six names with equal expiries instead (renewals without --valid-for).
Expected (security.md): it succeeds, because an unrevoked token has the current key. CONTROL=1 omits the revocation."""
import os

from harness import IS_CONTROL, expect, run_case
from lib_rotation import VALIDITY, RotatingCluster


def check_renewal_succeeds():
    cluster, is_tie = RotatingCluster().start_until_ready(), bool(os.environ.get("TIE"))
    names, flags = ([f"depot-{number}" for number in range(6)], ()) if is_tie else (["depot-7"], VALIDITY)
    for name in names:
        cluster.run_token_command("create", "--name", name, "--scope", "append", *(VALIDITY if is_tie else ()))
    cluster.rotate_key("prepare")
    cluster.rotate_key("activate")
    superseded_ids = [cluster.run_token_command("renew", name, *flags)[1] for name in names]
    cluster.rotate_key("finish")
    errors = []
    for name, superseded_id in zip(names, superseded_ids):
        token = cluster.run_token_command("renew", name, *flags)[0]
        if not IS_CONTROL:
            cluster.run_token_command("revoke", superseded_id)
        result = cluster.run_admin_command("token", "renew", name, *VALIDITY)
        errors += [f"the newest token's append got {cluster.append_event(token)}, but: {result.stderr}"] if result.returncode else []
    expect(not errors, f"{len(errors)} of {len(names)} renewals failed: {errors[:1]}")
    return "each renewal succeeded"


run_case(check_renewal_succeeds)
