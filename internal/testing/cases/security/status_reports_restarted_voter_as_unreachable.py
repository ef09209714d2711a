#!/usr/bin/env -S python3 -B
"""Steps: four voters of a secure cluster are killed, and one of them restarts. The operator runs `status` and `recover` with the admin directory,
which has the signing key. The first of --servers is the voter that kept running.
Expected (docs/security.md, Revocation: these commands "still show such a member's view"): both running voters are shown with their state.
Control: the restarted voter is the first of --servers, and the only one."""
import json

from harness import IS_CONTROL, QUORLOG, expect, poll_until, run_case, run_command, stop_members, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_known import wait_until_stored


def check_both_voters_are_shown():
    cluster = SecureCluster(gateway_count=0).start_until_ready()
    survivor, restarted = cluster.voters[:2]
    wait_until(lambda: cluster.run_admin_command("append", "--request-id", "first-scan", "scan").returncode == 0, "an append")
    wait_until_stored(cluster.voters, "first-scan")
    stop_members(cluster.voters[1:])
    restarted.start_process()
    wait_until(lambda: restarted.send_request("/healthz")[0] == 200, f"{restarted.name} to listen")
    flags = ["--servers", restarted.address if IS_CONTROL else cluster.servers, "--credentials", ADMIN_DIRECTORY]
    voters = {}

    def are_both_shown():
        voters.update({voter["name"]: voter for voter in json.loads(run_command(QUORLOG, "status", "--json", *flags).stdout or "{}").get("voters", [])})
        return all(voters.get(voter.name, {}).get("state") for voter in (survivor, restarted))

    is_shown = poll_until(are_both_shown, 15)
    print(run_command(QUORLOG, "recover", *flags).stdout)
    expect(is_shown, f"15 s after its restart, `status` with the signing key has no state of the running {restarted.name}: {voters.get(restarted.name)}")
    return "status shows both running voters"


run_case(check_both_voters_are_shown)
