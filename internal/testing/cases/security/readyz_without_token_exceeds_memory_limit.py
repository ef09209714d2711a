#!/usr/bin/env -S python3 -B
"""Steps: a cluster with credentials has 45,000 cursors, which is within its quota. 500 clients without a token each send one GET /readyz
to the leader, which has --memory-limit 512MiB. With CONTROL=1 they send GET /healthz.
Expected: all get an answer within 10 s, and the leader stays within its limit (docs/api.md, Memory: 100 KiB a connection)."""
import signal
import time

from harness import IS_CONTROL, expect, require, run_case, stop_members, wait_until
from lib_guards import SecureCluster, create_cursors, format_group_cursor_name, read_memory_mebibytes, run_in_threads, send_http

CURSOR_COUNT, CLIENT_COUNT, LIMIT_MEBIBYTES = 45_000, 500, 512


def create_cursors_without_credentials(cluster):
    """With credentials each creation lists the whole state, and this set-up would take minutes."""
    flags_by_member = {member: member.flags for member in cluster.members}
    for member in cluster.members:
        member.flags, member.tls_context = [], None
    gateway = cluster.start_until_ready().gateways[0]
    wait_until(lambda: gateway.get_status().get("feature_level", 0) >= 2, "feature level 2")
    require(not create_cursors(gateway, "", [format_group_cursor_name(index) for index in range(CURSOR_COUNT)]), "a cursor was refused")
    stop_members(cluster.members, signal.SIGTERM)
    for member, flags in flags_by_member.items():
        member.flags, member.tls_context = flags, cluster.tls_context


def check_memory_stays_within_limit():
    cluster = SecureCluster(voter_flags=["--memory-limit", f"{LIMIT_MEBIBYTES}MiB"])
    create_cursors_without_credentials(cluster)
    leader = cluster.start_until_ready().find_leader()
    connections = [leader.create_connection(10) for _ in range(CLIENT_COUNT)]
    for connection in connections:
        require(send_http(leader, "", "GET", "/healthz", connection=connection)[0] == 200, "GET /healthz failed")
    initial_mebibytes, path = read_memory_mebibytes(leader), "/healthz" if IS_CONTROL else "/readyz"
    status_codes = run_in_threads(lambda connection: send_http(leader, "", "GET", path, connection=connection)[0], connections)
    time.sleep(0 if all(status_codes) else 20)
    summary = (f"{status_codes.count(0)} of {CLIENT_COUNT} requests for {path} got no answer within 10 s, and the leader's peak resident memory "
               f"rose from {initial_mebibytes} to {read_memory_mebibytes(leader)} MiB, with a limit of {LIMIT_MEBIBYTES}")
    expect(all(status_codes) and read_memory_mebibytes(leader) <= LIMIT_MEBIBYTES * 1.25, summary)
    return summary


run_case(check_memory_stays_within_limit)
