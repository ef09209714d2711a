#!/usr/bin/env -S python3 -B
"""Steps: events create 1,000 topics, and then a payment is stored in another, which stays unregistered. All voters restart.
An admin creates that topic as a versioned one. With CONTROL, there are only 10 other topics.
Expected: the creation is refused, because the payment would have no version. An unused name is accepted."""
import json
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_command, stop_members
from lib_kafka import run_cli


def check_creation():
    cluster = Cluster().start_until_ready()
    lines = [json.dumps({"request_id": f"scan-{index}", "topic": f"scans-{index}", "data_text": "scan"}) for index in range(10 if IS_CONTROL else 1000)]
    run_cli(cluster, "append", "--input-format", "jsonl", "--timeout", "120s", input="\n".join(lines) + "\n")
    run_cli(cluster, "append", "--topic", "payments", "--key", "P-17", "--timeout", "120s", "paid")
    stop_members(cluster.members, signal.SIGTERM)
    cluster.start_until_ready()
    result = run_command(QUORLOG, "topics", "create", "payments", "--versioned", "--servers", cluster.servers, "--timeout", "100s")
    newest = run_cli(cluster, "read", "--topic", "payments", "--key", "P-17", "--last", "--timeout", "120s").strip()
    expect("version_conflict" in result.stderr and newest == "paid",
           f"the creation exited with {result.returncode} {result.stderr}, and the key's newest event is {newest!r}, expected 'paid'")
    run_cli(cluster, "topics", "create", "refunds", "--versioned", "--timeout", "120s")
    return result.stderr


run_case(check_creation)
