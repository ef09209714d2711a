#!/usr/bin/env -S python3 -B
"""Steps: a consumer near the cluster saves the cursor `billing` about every 20 ms. An operator whose link has a round trip of 40 ms runs
`quorlog cursors set billing 0`, which is an unconditional write.
Expected: a writer that is still waiting is not failed by a stale ticket, so the command succeeds on a healthy cluster.
With CONTROL=1 the consumer saves another cursor."""
import socket
import time

from harness import IS_CONTROL, NATIVE_PORT, QUORLOG, Cluster, allocate_ip, expect, run_case, run_command
from lib_delay import accept_connections, start_thread

ONE_WAY_DELAY_SECONDS = 0.02


def save_cursor_repeatedly(member, name):
    connection = member.create_connection()
    while True:
        connection.request("PUT", f"/v1/cursors/{name}", b'{"next_offset": 1}')
        connection.getresponse().read()
        time.sleep(0.02)


def check_write_succeeds():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("payment", 1)
    proxy_ip = allocate_ip()
    start_thread(accept_connections, socket.create_server((proxy_ip, NATIVE_PORT)), gateway, ONE_WAY_DELAY_SECONDS)
    start_thread(save_cursor_repeatedly, gateway, "analytics" if IS_CONTROL else "billing")
    time.sleep(0.5)
    start_time = time.monotonic()
    result = run_command(QUORLOG, "cursors", "set", "billing", 0, "--servers", f"{proxy_ip}:{NATIVE_PORT}")
    summary = f"`cursors set` exited with {result.returncode} after {time.monotonic() - start_time:.1f} s: {result.stderr or result.stdout}"
    expect(result.returncode == 0, summary)
    return summary


run_case(check_write_succeeds)
