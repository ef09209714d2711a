#!/usr/bin/env -S python3 -B
"""Steps: a depot's file has one scan twice in a row, as after a scanner's retry. examples/depot uploads it, and runs again as its
error message advises. Run this case from the project's root, with go on PATH.
Expected: every scan is stored once, as with the Python and Node uploaders and `quorlog append` (docs/examples.md: "a scan that is
already stored is a duplicate"). With CONTROL=1 no line is repeated."""
from harness import IS_CONTROL, Cluster, expect, get_last_line, run_case, run_command
from lib_user import create_scans, read_lines


def check_all_scans_are_stored():
    cluster, scans = Cluster().start_until_ready(), create_scans(10)
    backlog = "".join(scan + "\n" for scan in (scans if IS_CONTROL else scans[:3] + scans[2:]))
    for _ in range(3):
        result = run_command("bin/depot", "-servers", cluster.servers, input=backlog)
    stored = read_lines(cluster)
    expect(stored == scans, f"{len(stored)} of {len(scans)} scans are stored after 3 runs: {get_last_line(result.stderr)}")
    return f"all {len(scans)} scans are stored"


run_case(check_all_scans_are_stored, go_programs=["./examples/depot"])
