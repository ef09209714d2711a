#!/usr/bin/env -S python3 -B
"""Steps: the first of two QUORLOG_URLS accepts each connection and closes it, like a TCP proxy whose gateway is down. The second is a
healthy gateway. examples/node/depot.mjs uploads 10 scans. Seen with Node 20.20. Run this case from the project's root.
Expected: it retries through the second URL. With CONTROL=1 the first URL refuses connections."""
import os
import socket
import threading

from harness import HTTP_PORT, IS_CONTROL, Cluster, allocate_ip, expect, run_case, run_command
from lib_user import create_scans, read_lines, write_lines

EXAMPLES_DIRECTORY = os.environ.setdefault("EXAMPLES_DIRECTORY", os.path.abspath("examples"))


def close_connections(listener):
    while True:
        listener.accept()[0].close()


def check_upload_uses_second_url():
    cluster, scans, proxy_ip = Cluster(), create_scans(10), allocate_ip()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    if not IS_CONTROL:
        threading.Thread(target=close_connections, args=[socket.create_server((proxy_ip, HTTP_PORT))], daemon=True).start()
    write_lines("scans.jsonl", scans)
    os.environ["QUORLOG_URLS"] = f"http://{proxy_ip}:{HTTP_PORT},http://{gateway.ip}:{HTTP_PORT}"
    result, stored = run_command("node", f"{EXAMPLES_DIRECTORY}/node/depot.mjs", "scans.jsonl"), read_lines(cluster)
    expect(stored == scans, f"{len(stored)} of {len(scans)} scans are stored; node exited with {result.returncode} and printed {result.stdout + result.stderr!r}")
    return f"all {len(scans)} scans are stored"


run_case(check_upload_uses_second_url)
