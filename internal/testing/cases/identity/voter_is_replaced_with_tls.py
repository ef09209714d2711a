#!/usr/bin/env -S python3 -B
"""Steps: those of "Replace or move a voter" in docs/operations.md, with credentials and a new name. A token without the admin scope tries first.
Expected: only the admin token assigns. The new voter serves every event, and can lead."""
import contextlib
import json
from pathlib import Path

from harness import QUORLOG, Cluster, expect, poll_until, run_case, run_command, run_required, stop_members, wait_until
from lib_known import SecureCluster


def check_replacement():
    cluster = Cluster()
    secure, old_voter = SecureCluster(cluster), cluster.voters[2]
    cluster.start_until_ready()
    secure.run_admin("append", "before")
    secure.run_admin("token", "create", "--name", "depot", "--scope", "append", "--output", "token")
    new_voter = cluster.create_replacement(old_voter, "voter-6")
    run_required(QUORLOG, "credentials", "issue", "--dir", "credentials", "--voters", f"{new_voter.name}={new_voter.ip}")
    new_voter.flags, new_voter.tls_context = ["--credentials", f"credentials/members/{new_voter.name}"], old_voter.tls_context
    new_voter.start_process()
    expect(poll_until(lambda: f"{new_voter.address}" in secure.run_admin("voters", "list"), 10), secure.run_admin("voters", "list"))

    arguments = ["voters", "assign", old_voter.name, "--address", new_voter.address, "--name", new_voter.name]
    refusal = run_command(QUORLOG, *arguments, *secure.admin_flags, "--token-file", "token")
    expect(refusal.returncode == 1 and "forbidden" in refusal.stderr, f"with an append token, the command printed {refusal.stderr}")
    with contextlib.closing(old_voter.create_connection()) as connection:
        body = json.dumps({"if_generation": 0, "address": new_voter.address, "name": new_voter.name})
        connection.request("PUT", "/v1/voters/2", body, {"Authorization": f"Bearer {Path('token').read_text().strip()}"})
        expect((status_code := connection.getresponse().status) == 403, f"with an append token, PUT got {status_code}")

    output = secure.run_admin(*arguments)
    stop_members([old_voter])
    wait_until(lambda: run_command(QUORLOG, "transfer-leader", "--to", new_voter.name, *secure.admin_flags).returncode == 0, "the new voter to lead")
    secure.run_admin("append", "after")
    events = run_required(QUORLOG, "read", "--servers", new_voter.address, "--credentials", "credentials/admin")
    expect(events == "before\nafter\n", f"the new voter serves {events!r}")
    return output.strip()


run_case(check_replacement)
