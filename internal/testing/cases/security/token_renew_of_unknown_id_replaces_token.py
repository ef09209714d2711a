#!/usr/bin/env -S python3 -B
"""Steps: `quorlog token renew ID --valid-for 2160h --output depot-7.token` runs with one wrong digit in ID. With CONTROL=1 the ID is right.
Expected: the command fails and leaves the file alone, or the file has a token with the same name and scopes, which can append."""
import json
from pathlib import Path

from harness import IS_CONTROL, expect, require, run_case
from lib_guards import SecureCluster, send_http


def list_tokens(cluster):
    return json.loads(cluster.run_admin_command("token", "list", "--json").stdout)["tokens"]


def check_token_file_still_appends():
    cluster = SecureCluster().start_until_ready()
    cluster.create_token("depot-7", "--scope", "append", "--output", "depot-7.token")

    def send_append(request_id):
        return send_http(cluster.gateways[0], Path("depot-7.token").read_text().strip(), "POST", "/v1/events", b"scan", {"Idempotency-Key": request_id})

    require(send_append("before")[0] == 201, "the original token cannot append")
    token_id = next(token["id"] for token in list_tokens(cluster) if token["name"] == "depot-7")
    argument = token_id if IS_CONTROL else token_id[:-1] + ("1" if token_id[-1] == "0" else "0")
    result = cluster.run_admin_command("token", "renew", argument, "--valid-for", "2160h", "--output", "depot-7.token")
    status_code, body = send_append("after")
    expect(status_code == 201, f"`token renew` exited with {result.returncode} ({result.stderr.strip()}); an append with the file's token then got "
                               f"{status_code} {body.decode()}; the list has {[(token['name'], token['scopes']) for token in list_tokens(cluster)]}")
    return f"`token renew` exited with {result.returncode}, and the file's token still appends"


run_case(check_token_file_still_appends)
