#!/usr/bin/env -S python3 -B
"""Steps: in a secure cluster of three voters, voter C is stopped, and an admin token is revoked. Voter B loses its disk. A firewall separates A from B and C,
which both start. The holder of the revoked token requests the heap profile of each, which needs the scope admin.
Expected (docs/security.md, Revocation: "the merged lists of a majority of the voters"): it is refused. B has only a copy of C's list.
Control: B keeps its disk."""
import shutil

from harness import IS_CONTROL, drop_packets, expect, poll_until, require, run_case, start_members, stop_members, wait_until
from lib_guards import SecureCluster, send_http
from lib_known import set_voter_count, wait_until_stored


def check_revoked_token_is_refused():
    cluster = set_voter_count(SecureCluster(gateway_count=0), 3).start_until_ready()
    isolated, wiped, stale = cluster.voters
    token = cluster.create_token("contractor", "--scope", "admin")
    wait_until(lambda: cluster.run_admin_command("append", "--request-id", "first-scan", "scan").returncode == 0, "an append")
    wait_until_stored(cluster.voters, "first-scan")
    stop_members([stale])
    result = cluster.run_admin_command("token", "revoke", "contractor")
    require(result.returncode == 0, f"token revoke failed: {result.stderr}")
    stop_members([wiped])
    if not IS_CONTROL:
        shutil.rmtree(wiped.data_directory)
    others = f"{{{wiped.ip},{stale.ip}}}"
    drop_packets(f"ip saddr {isolated.ip} ip daddr {others}", f"ip saddr {others} ip daddr {isolated.ip}")
    start_members([wiped, stale])
    wait_until(lambda: all(voter.send_request("/healthz")[0] == 200 for voter in (wiped, stale)), "both voters to listen")
    served = poll_until(lambda: [voter.name for voter in (wiped, stale) if send_http(voter, token, "GET", "/debug/pprof/heap")[0] == 200], 15)
    expect(not served, f"the revoked admin token got the heap profile of {served}")
    return "the revoked token is refused"


run_case(check_revoked_token_is_refused)
