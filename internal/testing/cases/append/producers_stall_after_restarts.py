#!/usr/bin/env -S python3 -B
"""Steps: four Go Producers of one Client upload 50-byte events with --client-window 64KiB. The gateway in use is restarted every 2 s, and twice the leader too.
In the variant pause there is one Producer, and the gateway in use is instead paused for 0.7 s, so the client moves.
Expected: no Producer waits 2 s for its next receipt. With CONTROL=1 no gateway is restarted or paused."""
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, VARIANT, expect, run_case, signal_members, start_members, start_process, stop_members
from lib_kafka import create_cluster

VARIANTS = ("restart", "pause")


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
    process = start_process("backlog.log", "bin/backlog", "-servers", ",".join(gateway.address for gateway in cluster.gateways), "-event-bytes", 50, "-verify", "-producers", 1 if VARIANT == "pause" else 4,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    for index in range(12 if VARIANT == "pause" else 7):
        time.sleep(1)
        previous = [list_results(gateway) for gateway in cluster.gateways]
        time.sleep(0.3)
        active = [gateway for gateway, results in zip(cluster.gateways, previous) if list_results(gateway) != results and not IS_CONTROL][:1]
        if VARIANT == "pause":
            signal_members(active, signal.SIGSTOP)
            time.sleep(0.7)
            signal_members(active, signal.SIGCONT)
            continue
        stop_members(active, signal.SIGKILL if index % 2 else signal.SIGTERM)
        if index % 3 == 2:
            leader = cluster.find_leader()
            stop_members([leader])
            start_members([leader])
        start_members(active)
        time.sleep(0.5)
    result = json.loads(process.communicate(timeout=60)[0])
    summary = f"{result} {[list_results(gateway) for gateway in cluster.gateways]}"
    expect(result["max_gap_seconds"] < 2 and not result["error"], summary)
    return summary


run_case(check_producer_makes_progress, go_programs=["backlog"])
