#!/usr/bin/env -S python3 -B
"""Steps: `quorlog read` with default flags prints 600 events of 4 KB from a healthy cluster, over a link of 700 kbit/s.
Expected: it prints them all, because bytes arrive all the time (it ends only after --timeout "without progress"; docs/client.md:
"Bytes that move on a slow link count as progress"). With CONTROL=1 the command is `tail --from 0 --limit 600`, over the same link."""
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case
from lib_user import SLOW_LINK_GROUP_ID, append_scans, create_signed_scans, limit_link_rate


def check_read_prints_all_events():
    cluster, scans = Cluster(), create_signed_scans(600)
    cluster.add_member("follower")
    append_scans(cluster.start_until_ready(), scans)
    limit_link_rate("700kbit")
    arguments, start_time = ["tail", "--from", "0", "--limit", str(len(scans))] if IS_CONTROL else ["read"], time.monotonic()
    result = subprocess.run([QUORLOG, *arguments, "--servers", cluster.servers], group=SLOW_LINK_GROUP_ID, capture_output=True, text=True, timeout=100)
    lines = result.stdout.splitlines()
    summary = f"{arguments[0]} printed {len(lines)} of {len(scans)} events and exited with {result.returncode} after {time.monotonic() - start_time:.0f} s"
    expect(result.returncode == 0 and lines == scans, f"{summary}: {result.stderr}")
    return summary


run_case(check_read_prints_all_events)
