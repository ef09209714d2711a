#!/usr/bin/env -S python3 -B
"""Steps: a consumer near the cluster saves the cursor `billing` without a pause. An operator whose only link has a round trip of 500 ms runs
`quorlog cursors set billing 0`, which is an unconditional write.
Expected: a writer that is still waiting is not failed by a stale ticket, so the command succeeds on a healthy cluster.
With CONTROL=1 the consumer saves another cursor."""
import socket
import subprocess
import time

from harness import IS_CONTROL, NATIVE_PORT, QUORLOG, Cluster, allocate_ip, expect, run_case, run_required, wait_until
from lib_delay import accept_connections, start_thread

ONE_WAY_DELAY_SECONDS = 0.25
OPERATOR_GROUP_ID = 4242


def save_cursor_repeatedly(member, name):
    connection = member.create_connection()
    while True:
        connection.request("PUT", f"/v1/cursors/{name}?if_version=any", b'{"next_offset": 1}')
        connection.getresponse().read()


def check_write_succeeds():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("payment", 1)
    proxy_ip = allocate_ip()
    start_thread(accept_connections, socket.create_server((proxy_ip, NATIVE_PORT)), gateway, ONE_WAY_DELAY_SECONDS)
    # The client would otherwise discover the members' own addresses, which have no delay.
    run_required("nft", "-f", "-", input=f"""table ip operator {{ chain output {{ type filter hook output priority 0;
        meta skgid {OPERATOR_GROUP_ID} ip daddr != {proxy_ip} drop\n}}\n}}\n""")
    name = "analytics" if IS_CONTROL else "billing"
    start_thread(save_cursor_repeatedly, gateway, name)
    wait_until(lambda: gateway.get_json(f"/v1/cursors/{name}"), "the consumer to save its cursor")
    start_time = time.monotonic()
    result = subprocess.run([QUORLOG, "cursors", "set", "billing", "0", "--timeout", "25s", "--servers", f"{proxy_ip}:{NATIVE_PORT}"],
                            group=OPERATOR_GROUP_ID, capture_output=True, text=True, timeout=100)
    summary = f"`cursors set` exited with {result.returncode} after {time.monotonic() - start_time:.1f} s: {result.stderr or result.stdout}"
    expect(result.returncode == 0, summary)
    return summary


run_case(check_write_succeeds)
