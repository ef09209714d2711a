#!/usr/bin/env -S python3 -B
"""Steps: the voters have moved the first events to the archive, which then goes down. `quorlog bench` starts.
Expected: it verifies its appends, and exits with 0. With CONTROL=1 the archive stays up."""
import os

from harness import IS_CONTROL, QUORLOG, expect, get_last_line, run_case, run_command
from lib_reads import append_until_removed, create_archiving_cluster


def check_bench_succeeds():
    cluster = create_archiving_cluster().start_until_ready()
    append_until_removed(cluster)
    if not IS_CONTROL:
        os.rename("archive", "archive-unmounted")
    result = run_command(QUORLOG, "bench", "--servers", cluster.servers, "--rate", 100, "--producers", 4, "--duration", "2s")
    expect(result.returncode == 0, f"bench exited with {result.returncode}: {get_last_line(result.stderr)}")
    return "bench exited with 0"


run_case(check_bench_succeeds)
