#!/usr/bin/env -S python3 -B
"""Steps: a cluster has 45,000 cursors, which is within its quota. 150 clients, one every 100 ms, send GET /v1/cursors to a gateway with
--memory-limit 128MiB and do not read the response, which has about 4 MiB. With CONTROL=1 they read it.
Expected: unsent responses use at most the member's budget, which is 32 MiB here, so the gateway stays within its limit."""
import socket
import time

from harness import HTTP_PORT, IS_CONTROL, Cluster, expect, require, run_case, wait_until
from lib_guards import create_cursors, format_group_cursor_name, read_memory_mebibytes, send_http

CURSOR_COUNT, CLIENT_COUNT, LIMIT_MEBIBYTES = 45_000, 150, 128


def check_memory_stays_within_limit():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    gateway.flags += ["--memory-limit", f"{LIMIT_MEBIBYTES}MiB"]
    cluster.start_until_ready()
    wait_until(lambda: gateway.get_status().get("feature_level", 0) >= 2, "feature level 2")
    require(not create_cursors(gateway, "", [format_group_cursor_name(index) for index in range(CURSOR_COUNT)]), "a cursor was refused")
    initial_mebibytes, clients = read_memory_mebibytes(gateway), []
    for _ in range(CLIENT_COUNT):
        if IS_CONTROL:
            require(send_http(gateway, "", "GET", "/v1/cursors")[0] == 200, "GET /v1/cursors failed")
        else:
            clients.append(socket.create_connection((gateway.ip, HTTP_PORT)))
            clients[-1].sendall(b"GET /v1/cursors HTTP/1.1\r\nHost: localhost\r\n\r\n")
        time.sleep(0.1)
    time.sleep(2)
    summary = f"the gateway's peak resident memory rose from {initial_mebibytes} to {read_memory_mebibytes(gateway)} MiB, with a limit of {LIMIT_MEBIBYTES}"
    expect(read_memory_mebibytes(gateway) <= LIMIT_MEBIBYTES * 1.25, summary)
    return summary


run_case(check_memory_stays_within_limit)
