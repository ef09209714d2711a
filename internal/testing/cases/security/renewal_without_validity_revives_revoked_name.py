#!/usr/bin/env -S python3 -B
"""Steps: the token key rotates, with `token renew depot-7` after activate. After finish, the operator revokes depot-7's only working token.
`token renew depot-7` runs without --valid-for, as in a rotation. In the variant next_rotation it has --valid-for, and follows the activate of a second rotation.
Expected: it fails, as in renewal_by_name_revives_token_of_removed_key. CONTROL=1 also revokes the token of the removed key."""
from harness import IS_CONTROL, VARIANT, expect, require, run_case
from lib_rotation import VALIDITY, RotatingCluster

VARIANTS = ("same_rotation", "next_rotation")


def check_revocation_persists():
    cluster = RotatingCluster().start_until_ready()
    old_token, old_id = cluster.run_token_command("create", "--name", "depot-7", "--scope", "append", *VALIDITY)
    cluster.rotate_key("prepare")
    cluster.rotate_key("activate")
    new_token, new_id = cluster.run_token_command("renew", "depot-7")
    cluster.rotate_key("finish")
    for token_id in [new_id, old_id] if IS_CONTROL else [new_id]:
        cluster.run_token_command("revoke", token_id)
    require([cluster.append_event(old_token), cluster.append_event(new_token)] == [401, 401], "a token of depot-7 still works")
    if VARIANT == "next_rotation":
        cluster.rotate_key("prepare")
        cluster.rotate_key("activate")
    result = cluster.run_admin_command("token", "renew", "depot-7", *(VALIDITY if VARIANT == "next_rotation" else []))
    expect(result.returncode, f"`token renew depot-7` issued a token after the revocation, and its append got {result.returncode or cluster.append_event(result.stdout.strip())}")
    return result.stderr


run_case(check_revocation_persists)
