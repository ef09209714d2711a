#!/usr/bin/env -S python3 -B
"""Steps: the voters' fdatasync takes 10 ms, and a gateway runs with --client-window 64KiB. One Go Producer with default settings uploads
4 KB events through it for 30 s. There is no fault and no other client.
Expected: a full window only delays an append, and a client above the window keeps getting at least 16 KiB at a time, so the Producer
never waits 2 s for its next receipt. The log holds each request ID at the offset of its receipt.
With CONTROL=1 the Producer's MaxPendingBytes is below the window."""
import json
import subprocess
import time

from harness import IS_CONTROL, Cluster, expect, run_case, start_process
from lib_slow_disk import create_slow_disk_executable

DURATION_SECONDS = 30


def check_producer_makes_progress():
    cluster, executable = Cluster(), create_slow_disk_executable()
    for voter in cluster.voters:
        voter.executable = executable
    gateway = cluster.add_member("gateway")
    gateway.flags = ["--client-window", "64KiB"]
    cluster.start_until_ready()
    process = start_process("backlog.log", "bin/backlog", "-servers", gateway.address, "-event-bytes", 4000, "-verify",
                            "-max-pending-bytes", 60_000 if IS_CONTROL else 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    time.sleep(DURATION_SECONDS)
    result = json.loads(process.communicate(timeout=120)[0])
    counts = [line.removeprefix("quorlog_appends_total") for line in gateway.send_request("/metrics")[1].decode().splitlines()
              if line.startswith("quorlog_appends_total") and not line.endswith(" 0")]
    summary = f"{result['receipt_count']} receipts, at most {result['max_gap_seconds']:.1f} s apart; the gateway's results: {counts} {result['error']}"
    expect(result["max_gap_seconds"] < 2 and not result["error"], summary)
    return summary


run_case(check_producer_makes_progress, go_programs=["backlog"])
