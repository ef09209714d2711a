#!/usr/bin/env -S python3 -B
"""Steps: while `quorlog bench` runs through a gateway, all five voters move to new addresses, one at a time.
Expected: it verifies its appends, and exits with 0. With CONTROL=1 the voters restart at their addresses."""
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, require, run_case, start_process, wait_until


def check_bench_succeeds():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    bench = start_process("bench.log", QUORLOG, "bench", "--servers", gateway.address, "--rate", 100, "--producers", 4, "--duration", "25s")
    wait_until(lambda: "measuring" in Path("bench.log").read_text(), "bench to start")
    for voter in list(cluster.voters):
        cluster.move_voter(voter, voter.ip if IS_CONTROL else None)
    require(bench.poll() is None, "bench ended before the last move")
    expect(bench.wait(120) == 0, f"bench exited with {bench.returncode}: {get_last_line(Path('bench.log').read_text())}")
    return "bench exited with 0"


run_case(check_bench_succeeds)
