#!/usr/bin/env -S python3 -B
"""Steps: the voters' disks take 50 ms for each fdatasync (injected with strace), under 1,000 appends a second. An export job repeats
`quorlog read --since PREVIOUS --until NOW`, where NOW is the time just before it starts the command, so --until is never in the future.
Every run exits with 0. With CONTROL=1 the job uses `quorlog tail` with the same flags.
Expected: --since and --until "select exactly the matching events", and only a future --until gives an incomplete period, so
the adjacent periods together have every offset once. A run that cannot prove its period complete may fail instead."""
import json
import time
from datetime import datetime, timezone

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, start_process, wait_until
from lib_reads import create_slow_disk_wrapper

SYNC_DELAY_MICROSECONDS, PERIOD_COUNT = 50_000, 20


def check_periods_cover_all_offsets():
    cluster, wrapper = Cluster(), create_slow_disk_wrapper(SYNC_DELAY_MICROSECONDS)
    for voter in cluster.voters:
        voter.executable = wrapper
    cluster.start_until_ready()
    start_process("bench.log", QUORLOG, "bench", "--servers", cluster.servers, "--rate", 1000, "--duration", "60s")
    wait_until(lambda: cluster.voters[0].get_status().get("end_offset", 0) > 1000, "the load to start")
    offsets, since = [], datetime.now(timezone.utc).isoformat()
    for _ in range(PERIOD_COUNT):
        time.sleep(0.3)
        until = datetime.now(timezone.utc).isoformat()
        result = run_command(QUORLOG, "tail" if IS_CONTROL else "read", "--servers", cluster.servers, "--since", since, "--until", until, "--format", "jsonl")
        if result.returncode == 0:
            offsets, since = offsets + [json.loads(line)["offset"] for line in result.stdout.splitlines()], until
    require(len(offsets) > 1000, f"the periods have only {len(offsets)} events")
    gaps = [(earlier + 1, later) for earlier, later in zip(offsets, offsets[1:]) if later != earlier + 1]
    expect(not gaps, f"{len(gaps)} of {PERIOD_COUNT} runs exited with 0 and omitted {sum(end - start for start, end in gaps)} events of their "
                     f"period, which no later period has; the first omitted offsets are in {gaps[:3]}")
    return f"{PERIOD_COUNT} adjacent periods have {len(offsets)} consecutive offsets"


run_case(check_periods_cover_all_offsets)
