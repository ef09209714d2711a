#!/usr/bin/env -S python3 -B
"""Steps: one default Go client is 200 ms (round trip) from a healthy cluster. 6,000 goroutines upload a backlog with the default timeout, which is
below --client-window. The same client appends 100 live events in 2 s, each with a deadline of 1 s. There is no fault.
Expected: the client refuses none of them. On busy CPUs they can fail for other reasons.
With CONTROL=1 the backlog has 3,000 goroutines."""
import json
import os
import socket

from harness import IS_CONTROL, NATIVE_PORT, Cluster, allocate_ip, expect, require, run_case, run_required
from lib_delay import accept_connections, start_thread

WORKER_COUNT = 3000 if IS_CONTROL else int(os.environ.get("WORKER_COUNT", 6000))


def check_live_appends_are_sent():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    address = gateway.address
    if delay_seconds := float(os.environ.get("DELAY_SECONDS", 0.1)):
        proxy_ip = allocate_ip()
        start_thread(accept_connections, socket.create_server((proxy_ip, NATIVE_PORT)), gateway, delay_seconds)
        address = f"{proxy_ip}:{NATIVE_PORT}"
        # The client must not discover a path without the delay.
        run_required("nft", "-f", "-", input=f"table ip direct {{ chain output {{ type filter hook output priority 0; meta skgid 4242 ip daddr != {proxy_ip} meta l4proto tcp ct direction original reject; }}\n}}\n")
    result = json.loads(run_required("setpriv", "--regid", 4242, "--clear-groups", "bin/mixed_deadlines", "-servers", address, "-workers", WORKER_COUNT))
    require(result["backlog_count"] > 0, f"the backlog has no receipt: {result}")
    expect(result["client_refusal_count"] == 0, result)
    return result


run_case(check_live_appends_are_sent, go_programs=["mixed_deadlines"])
