#!/usr/bin/env -S python3 -B
"""Steps: a gateway with --memory-limit 128MiB carries 5,000 appends of 4 KiB a second from `quorlog bench` on 3,000 connections.
The disks of three voters stall for 6 s.
Expected: the gateway's resident memory stays within its limit, and the cluster commits the load again
within 45 s. The control has no stall. With GATEWAY_MEBIBYTES=1024, the case passes with the stall."""
from harness import IS_CONTROL, Cluster, expect, require, run_case, wait_until
from lib_stress import get_setting, measure_commit_rate, mount_memory_disk, read_cpu_seconds, read_memory_mebibytes, stall_disks, start_bench

RATE, LIMIT_MEBIBYTES = 5000, get_setting("GATEWAY_MEBIBYTES", 128)
STALL_SECONDS = get_setting("STALL_SECONDS", 6)


def check_gateway_recovers():
    mount_memory_disk("production")
    cluster = Cluster(voter_flags=["--memory-limit", "1GiB"])
    gateway = cluster.add_member("gateway")
    gateway.flags += ["--memory-limit", f"{LIMIT_MEBIBYTES}MiB"]
    cluster.start_until_ready()
    leader = cluster.find_leader()
    start_bench(cluster, "--rate", RATE, "--producers", get_setting("PRODUCER_COUNT", 3000), "--event-size", "4KiB")
    wait_until(lambda: leader.get_status().get("end_offset", 0) > RATE, "the load to start")
    rate_before, mebibytes_before = measure_commit_rate(cluster, 5), read_memory_mebibytes(gateway)
    require(rate_before > 0.9 * RATE and mebibytes_before < LIMIT_MEBIBYTES, f"before the fault: {rate_before} appends/s and {mebibytes_before} MiB")
    if not IS_CONTROL:
        stall_disks([voter for voter in cluster.voters if voter is not leader][:3], STALL_SECONDS)
    rates, start_cpu_seconds = [], read_cpu_seconds([gateway.process])
    for _ in range(9):
        rates.append(measure_commit_rate(cluster, 5))
    summary = (f"the gateway's peak resident memory went from {mebibytes_before} to {read_memory_mebibytes(gateway)} MiB with a limit of {LIMIT_MEBIBYTES}; "
               f"it used {(read_cpu_seconds([gateway.process]) - start_cpu_seconds) / 45:.1f} CPUs after the stall; "
               f"commits a second were {rate_before} before it, and {rates} in each 5 s after it")
    expect(read_memory_mebibytes(gateway) <= LIMIT_MEBIBYTES and sum(rates[-2:]) > 1.8 * RATE, summary)
    return summary


run_case(check_gateway_recovers)
