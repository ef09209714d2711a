#!/usr/bin/env -S python3 -B
"""Steps: examples/depot starts 35 s before its cluster, which is longer than the Go client's default timeout.
Expected: it retries without a time limit, and stores every scan. With CONTROL=1 the cluster starts at once."""
from harness import IS_CONTROL, Cluster, expect, poll_until, run_case, start_process
from lib_user import create_scans, read_lines, write_lines


def check_upload_outlasts_outage():
    cluster, scans = Cluster(), create_scans(10)
    write_lines("scans.jsonl", scans)
    with open("scans.jsonl") as backlog:
        depot = start_process("depot.log", "bin/depot", "-servers", cluster.servers, stdin=backlog)
    expect(not poll_until(lambda: depot.poll() is not None, 0 if IS_CONTROL else 35), f"depot exited with {depot.returncode} during the outage")
    cluster.start_until_ready()
    expect(poll_until(lambda: depot.poll() == 0, 60) and read_lines(cluster) == scans, f"the scans are not stored, and the exit code is {depot.returncode}")
    return f"all {len(scans)} scans are stored"


run_case(check_upload_outlasts_outage, go_programs=["./examples/depot"])
