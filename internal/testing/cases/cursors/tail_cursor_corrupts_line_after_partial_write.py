#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --cursor billing >> billing.log`, the example of docs/cli.md, follows a live log until the disk of billing.log is
full. It exits 1. Space is freed, and the same command runs again.
Expected: every event has its own line in billing.log, and every line is an event. Repeats are allowed.
With CONTROL=1 the disk has space, and SIGTERM ends the first run."""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, poll_until, require, run_case, run_required, start_process, wait_until
from lib_user import create_scans, get_cursor_offset

OUTPUT_PATH = Path("output/billing.log")


def start_tail(cluster):
    with OUTPUT_PATH.open("a") as output:
        return start_process("tail.log", QUORLOG, "tail", "--servers", cluster.servers, "--cursor", "billing", stdout=output)


def check_each_event_has_its_own_line():
    cluster, scans = Cluster().start_until_ready(), create_scans(50)
    os.mkdir("output")
    run_required("mount", "-t", "tmpfs", "-o", f"size={'1m' if IS_CONTROL else '8k'}", "tmpfs", "output")
    tail = start_tail(cluster)
    wait_until(lambda: get_cursor_offset(cluster, "billing") is not None, "the cursor to exist")
    for index, scan in enumerate(scans):
        require(cluster.voters[0].try_append(30, f"scan-{index}", scan.encode()), f"scan-{index} was not acknowledged")
        time.sleep(0.05)
    tail.terminate()
    require(tail.wait(30) == (0 if IS_CONTROL else 1), f"the first run exited with {tail.returncode}")
    run_required("mount", "-o", "remount,size=1m", "output")
    tail = start_tail(cluster)
    poll_until(lambda: get_cursor_offset(cluster, "billing") == len(scans) or tail.poll() is not None, 15)
    if tail.poll():
        return "the second run refused the output with a partial line"
    lines = OUTPUT_PATH.read_text().splitlines()
    missing_offsets = [offset for offset, scan in enumerate(scans) if scan not in lines]
    joined_lines = [line for line in lines if not any(scan.startswith(line) for scan in scans)]
    expect(not missing_offsets and not joined_lines,
           f"the cursor is at the end, the events at offsets {missing_offsets} have no line, and {len(joined_lines)} lines join two writes: "
           f"{[line.replace('xx', '') for line in joined_lines]}")
    return f"each of {len(scans)} events has its own line"


run_case(check_each_event_has_its_own_line)
