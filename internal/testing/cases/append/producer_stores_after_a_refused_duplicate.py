#!/usr/bin/env -S python3 -B
"""Steps: scan-1 is already stored. Three replicas are paused, and a Go Producer at once sends scan-0, scan-1 and scan-2. The replicas resume
after the Producer has timed out.
Expected: a producer stores nothing after an append that it reported as ErrRefused.
With CONTROL=1 scan-1 is new."""
import json
import signal
import subprocess
import time

from harness import IS_CONTROL, Cluster, expect, require, run_case, signal_members, start_process

REQUEST_IDS = ["scan-0", "scan-1", "scan-2"]


def check_nothing_follows_a_refusal():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    leader = cluster.start_until_ready().find_leader()
    if not IS_CONTROL:
        require(gateway.try_append(10, "scan-1", b"scan-1"), "scan-1 was not acknowledged")
    process = start_process("ordered.log", "bin/ordered", gateway.address, *REQUEST_IDS, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require(process.stdout.readline().strip() == "connected", "the client did not connect")
    paused = [voter for voter in cluster.voters if voter is not leader][:3]
    signal_members(paused, signal.SIGSTOP)
    time.sleep(0.2)  # The leader resigns only after 1.1 s.
    outcomes = json.loads(process.communicate("\n", timeout=60)[0])
    signal_members(paused, signal.SIGCONT)
    require(gateway.try_append(30), "appends did not resume")
    stored = [request_id for request_id in gateway.read_request_ids().values() if request_id in REQUEST_IDS]
    summary = f"the Producer reported {outcomes}, and the log has {stored}"
    expect(not (outcomes["scan-1"] == "refused" and "scan-2" in stored), summary)
    return summary


run_case(check_nothing_follows_a_refusal, go_programs=["ordered"])
