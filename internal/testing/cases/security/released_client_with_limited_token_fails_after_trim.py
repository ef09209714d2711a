#!/usr/bin/env -S python3 -B
"""Steps: `tail` of v0.3.0 has a token that is limited to one topic. The last append that it scanned is in another topic. A trim removes
the whole log, and its gateway restarts. With CONTROL=1 nothing is trimmed.
Expected (docs/trim.md): it prints the next event."""
import os
import shutil
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, poll_until, run_case, run_required, start_process, stop_members, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster

REVISION = "781a785"


def check_tail_continues():
    cluster = SecureCluster().start_until_ready()
    gateway, admin_flags = cluster.gateways[0], ["--servers", cluster.servers, "--credentials", ADMIN_DIRECTORY]
    for topic in ("orders", "scans"):
        run_required(QUORLOG, "append", "--topic", topic, *admin_flags, input=f"first-of-{topic}\n")
    Path("billing").mkdir()
    shutil.copy(Path(ADMIN_DIRECTORY, "ca.pem"), "billing")
    Path("billing/token").write_text(cluster.create_token("billing", "--scope", "read", "--topics", "orders"))
    start_process("tail.log", os.path.abspath(f"bin/quorlog-{REVISION}"), "tail", "--from", 0, "--topic", "orders",
                  "--servers", gateway.address, "--credentials", "billing", "--timeout", "60s")
    wait_until(lambda: "first-of-orders" in Path("tail.log").read_text(), "the tail to print the first event")
    if not IS_CONTROL:
        run_required(QUORLOG, "trim", "--before", 2, *admin_flags)
    stop_members(cluster.members, signal.SIGTERM)
    cluster.start_until_ready()
    run_required(QUORLOG, "append", "--topic", "orders", *admin_flags, input="second\n")
    expect(poll_until(lambda: "second" in Path("tail.log").read_text(), 15), f"the tail printed [{Path('tail.log').read_text()}]")
    return "the tail continued"


run_case(check_tail_continues, revisions=[REVISION])
