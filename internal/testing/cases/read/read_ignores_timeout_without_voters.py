#!/usr/bin/env -S python3 -B
"""Steps: `quorlog read --timeout 6s` exports 60,000 events, of which the follower caches only the newest. All voters are killed after the first 1,000 lines, and stay down.
Expected (docs/cli.md, --timeout): "How long to retry without progress". Only a running `tail` keeps waiting, so `read` exits 1 with a hint to resume.
CONTROL=1 kills the gateway and the follower too, so no member states that it has no leader."""
import os
import subprocess
import threading

from harness import IS_CONTROL, QUORLOG, expect, poll_until, require, run_case, stop_members
from lib_kafka import append_lines, create_cluster


def check_timeout():
    cluster = create_cluster(1, 1)
    cluster.followers[0].flags += ["--cache-size", "16MiB", "--tail-size", "4MiB"]
    cluster.start_until_ready()
    append_lines(cluster, "scans", (os.urandom(1000).hex() for _ in range(60000)))
    reader = subprocess.Popen([QUORLOG, "read", "--servers", cluster.servers, "--timeout", "6s"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    lines = [reader.stdout.readline() for _ in range(1000)]
    stop_members(cluster.members if IS_CONTROL else cluster.voters)
    threading.Thread(target=lambda: [lines.append(line) for line in reader.stdout], daemon=True).start()
    poll_until(lambda: reader.poll() is not None, 30)
    require(len(lines) < 60000, "read had received all events before the fault")
    expect(reader.poll() == 1, f"read --timeout 6s still runs long after its last event, with {len(lines)} of 60000 events printed")
    return f"read exited after {len(lines)} events: {reader.stderr.read()}"


run_case(check_timeout)
