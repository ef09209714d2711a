#!/usr/bin/env -S python3 -B
"""Steps: a depot has a token for 90 days. An operator renews it for one hour, to debug with it. A later `token renew depot-7` runs without --valid-for, as in a rotation.
Expected: the depot gets no token that expires within the hour. After a renewal for 92 days, the name alone works, and gives that expiry.
Control: the operator's token is for 91 days."""
import json

from harness import IS_CONTROL, expect, run_case
from lib_rotation import VALIDITY, RotatingCluster


def check_renewal_keeps_validity():
    cluster = RotatingCluster(gateway_count=0).start_until_ready()

    def get_expiry(token_id):
        return next(token["expires_at"] for token in json.loads(cluster.run_token_command("list", "--json")[0])["tokens"] if token["id"] == token_id)

    _, depot_id = cluster.run_token_command("create", "--name", "depot-7", "--scope", "append", *VALIDITY)
    cluster.run_token_command("renew", "depot-7", "--valid-for", "2184h" if IS_CONTROL else "1h")
    result = cluster.run_admin_command("token", "renew", "depot-7")
    if result.returncode == 0:
        expiry = get_expiry(result.stderr.split()[-1].strip("."))
        expect(expiry >= get_expiry(depot_id), f"the depot's token expires at {get_expiry(depot_id)}, and its renewal at {expiry}: {result.stderr}")
    else:
        expect(not IS_CONTROL and "--valid-for" in result.stderr, f"the refusal is {result.stderr}")
    _, newest_id = cluster.run_token_command("renew", "depot-7", "--valid-for", "2208h")
    _, renewed_id = cluster.run_token_command("renew", "depot-7")
    expect(get_expiry(renewed_id) == get_expiry(newest_id), f"the renewal expires at {get_expiry(renewed_id)}, expected {get_expiry(newest_id)}")
    return "no renewal shortened the depot's access"


run_case(check_renewal_keeps_validity)
