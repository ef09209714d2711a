#!/usr/bin/env -S python3 -B
"""Steps: `quorlog token renew depot-7 --valid-for 2160h --output depot-7.token` of security.md runs three times. With CONTROL=1 it runs once.
Expected: each run writes a token that can append. Once another token of that name has other scopes, the command refuses the name."""
from pathlib import Path

from harness import IS_CONTROL, expect, run_case
from lib_guards import SecureCluster, send_http


def check_renewal_repeats():
    cluster = SecureCluster().start_until_ready()
    cluster.create_token("depot-7", "--scope", "append", "--valid-for", "2160h", "--output", "depot-7.token")
    arguments = ("token", "renew", "depot-7", "--valid-for", "2160h", "--output", "depot-7.token")
    for number in range(1 if IS_CONTROL else 3):
        result = cluster.run_admin_command(*arguments)
        expect(result.returncode == 0, f"renewal {number + 1} exited with {result.returncode}: {result.stderr}")
        token = Path("depot-7.token").read_text().strip()
        status_code, body = send_http(cluster.gateways[0], token, "POST", "/v1/events", b"scan", {"Idempotency-Key": f"scan-{number}"})
        expect(status_code == 201, f"an append with the renewed token got {status_code} {body.decode()}")
    cluster.create_token("depot-7", "--scope", "read", "--output", "reader.token")
    expect("use an ID" in cluster.run_admin_command(*arguments).stderr, "`token renew` chose between tokens with different scopes")
    return "every renewal works"


run_case(check_renewal_repeats)
