#!/usr/bin/env -S python3 -B
"""Steps: one of three voters is stopped while the log gets COUNT small appends, and is then started. With TRIGGER=damage, a single voter
starts with a damaged index manifest instead. CONTROL=1 restarts the voter only after the load, with an intact index.
Expected: the voter stays within --memory-limit while it indexes those appends (C63, G35)."""
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, require, run_case, run_command, stop_members, wait_until

COUNT, LIMIT_MIB = int(os.environ.get("COUNT", 36_000_000)), 512
IS_DAMAGE = os.environ.get("TRIGGER") == "damage"


def get_peak_mib(member):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{member.process.pid}/status").read_text())[1]) >> 10


def check():
    cluster = Cluster(voter_flags=["--memory-limit", f"{LIMIT_MIB}MiB", "--index-memory", os.environ.get("INDEX_MEMORY", "3MiB")])
    voter_count = 1 if IS_DAMAGE else 3
    del cluster.voters[voter_count:], cluster.members[voter_count:]
    leader = cluster.start_until_ready().find_leader()
    voter = next((other for other in cluster.voters if other is not leader), leader)
    if not IS_DAMAGE and not IS_CONTROL:
        stop_members([voter])
    require(subprocess.run(["bin/tiny_appends", leader.address, str(COUNT)]).returncode == 0, "the load failed")
    print("loaded", flush=True)
    if IS_DAMAGE or IS_CONTROL:
        stop_members([voter], signal.SIGTERM)
    if IS_DAMAGE and not IS_CONTROL:
        with open(voter.data_directory / "index/manifest", "r+b") as manifest:
            manifest.seek(20)
            manifest.write(b"damaged!")
    voter.start_process()
    wait_until(lambda: voter.get_status().get("end_offset", 0) >= COUNT, "the voter to have the log", 200)
    # The index is complete once its files have 20.5 bytes for each append. The merge starts then.
    max_run_count, deadline, end_time = 0, time.time() + 300, None
    while time.time() < (end_time or deadline):
        time.sleep(0.5)
        sizes = [int(size) for size in run_command("find", voter.data_directory / "index", "-name", "*.run", "-printf", "%s ").stdout.split()]
        max_run_count = max(max_run_count, len(sizes))
        if not end_time and sum(sizes) >= 20 * COUNT:
            end_time = time.time() + 30
    require(end_time, "the index is not complete after 300 s")
    summary = f"the voter had up to {max_run_count} runs, and a peak of {get_peak_mib(voter)} MiB with --memory-limit {LIMIT_MIB}MiB"
    expect(get_peak_mib(voter) <= LIMIT_MIB, summary)
    return summary


run_case(check, go_programs=["tiny_appends"], timeout_seconds=1000)
