#!/usr/bin/env -S python3 -B
"""Steps: voters with --memory-limit 512MiB and an almost empty index carry 12,000 appends of 4 KiB a second, which `quorlog bench` sends
to the leader on 9,000 connections. The disks of three other voters stall for 8 s.
Expected: no voter's resident memory exceeds its limit. The control has no stall."""
import time

from harness import IS_CONTROL, Cluster, expect, require, run_case, wait_until
from lib_stress import get_setting, measure_commit_rate, mount_memory_disk, read_memory_mebibytes, stall_disks, start_bench

RATE, LIMIT_MEBIBYTES = get_setting("RATE", 12_000), get_setting("VOTER_MEBIBYTES", 512)


def check_memory_stays_within_limit():
    mount_memory_disk("production")
    cluster = Cluster(voter_flags=["--memory-limit", f"{LIMIT_MEBIBYTES}MiB", "--prefault-heap"]).start_until_ready()
    leader = cluster.find_leader()
    start_bench(cluster, "--rate", RATE, "--producers", 9000, "--event-size", "4KiB")
    wait_until(lambda: leader.get_status().get("end_offset", 0) > RATE, "the load to start")
    rate_before, mebibytes_before = measure_commit_rate(cluster, 5), read_memory_mebibytes(leader)
    require(rate_before > 0.85 * RATE and mebibytes_before < LIMIT_MEBIBYTES, f"before the fault: {rate_before} appends/s and {mebibytes_before} MiB")
    if not IS_CONTROL:
        stall_disks([voter for voter in cluster.voters if voter is not leader][:3], 8)
    time.sleep(10)
    peak_mebibytes = max(map(read_memory_mebibytes, cluster.voters))
    summary = f"the voters' peak resident memory went from {mebibytes_before} to {peak_mebibytes} MiB with a limit of {LIMIT_MEBIBYTES}"
    expect(peak_mebibytes <= LIMIT_MEBIBYTES, summary)
    return summary


run_case(check_memory_stays_within_limit)
