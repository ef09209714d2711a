#!/usr/bin/env -S python3 -B
"""Steps: one Go Producer above --client-window uploads through one of three gateways. Every 2 s, the gateway in use is paused for 0.7 s, so the client moves.
Expected: the Producer never waits 2 s for its next receipt. With CONTROL=1 no gateway is paused."""
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, run_case, signal_members, start_process
from lib_kafka import create_cluster


def list_results(gateway):
    return [line.removeprefix("quorlog_appends_total") for line in gateway.send_request("/metrics")[1].decode().splitlines()
            if line.startswith("quorlog_appends_total") and not line.endswith(" 0")]


def check_producer_makes_progress():
    cluster = create_cluster(3)
    Path("slow-disk").write_text(f'#!/bin/sh\nexec strace -D -f --seccomp-bpf -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=10ms "{QUORLOG}" "$@"\n')
    os.chmod("slow-disk", 0o755)
    for voter in cluster.voters:
        voter.executable = os.path.abspath("slow-disk")
    for member in cluster.members:
        member.flags = ["--client-window", "64KiB"]
    cluster.start_until_ready()
    process = start_process("backlog.log", "bin/backlog", "-servers", ",".join(gateway.address for gateway in cluster.gateways), "-event-bytes", 50, "-verify",
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    for _ in range(12):
        time.sleep(1)
        previous = [list_results(gateway) for gateway in cluster.gateways]
        time.sleep(0.3)
        active = [gateway for gateway, results in zip(cluster.gateways, previous) if list_results(gateway) != results and not IS_CONTROL][:1]
        signal_members(active, signal.SIGSTOP)
        time.sleep(0.7)
        signal_members(active, signal.SIGCONT)
    result = json.loads(process.communicate(timeout=60)[0])
    summary = f"{result} {[list_results(gateway) for gateway in cluster.gateways]}"
    expect(result["max_gap_seconds"] < 2 and not result["error"], summary)
    return summary


run_case(check_producer_makes_progress, go_programs=["backlog"])
