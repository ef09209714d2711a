#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail` follows a cluster. All members are killed, as in a power cut. The follower and the gateway restart at once, and the voters 18 s later.
Expected (docs/cli.md, --timeout): "A running tail keeps waiting while members answer that they have no leader", so it prints the next event.
CONTROL=1 kills only the voters. SECURE=1 uses credentials."""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, poll_until, run_case, run_required, start_members, start_process, stop_members, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_kafka import create_cluster


def check_tail():
    is_secure = bool(os.environ.get("SECURE"))
    cluster = (SecureCluster if is_secure else create_cluster)(1, 1).start_until_ready()
    flags = ["--servers", cluster.servers, *(["--credentials", ADMIN_DIRECTORY] if is_secure else [])]
    run_required(QUORLOG, "append", *flags, "before")
    tail = start_process("tail.err", QUORLOG, "tail", *flags, "--from", 0, stdout=open("tail.out", "a"))
    wait_until(lambda: "before" in Path("tail.out").read_text(), "the first event")
    stop_members(cluster.voters if IS_CONTROL else cluster.members)
    start_members([] if IS_CONTROL else cluster.followers + cluster.gateways)
    poll_until(lambda: tail.poll() is not None, 18)
    expect(tail.poll() is None, f"tail exited with {tail.poll()} during the outage: {Path('tail.err').read_text()}")
    start_members(cluster.voters)
    time.sleep(3)
    run_required(QUORLOG, "append", *flags, "--timeout", "30s", "after")
    expect(poll_until(lambda: "after" in Path("tail.out").read_text(), 30), f"tail did not print the next event: {Path('tail.err').read_text()}")
    return "tail outlasted the outage"


run_case(check_tail)
