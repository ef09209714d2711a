#!/usr/bin/env -S python3 -B
"""Steps: the voters share one CPU with a busy loop, and their small index caches few batches. Through 60 gateways with relays, `quorlog bench` offers
about three times their capacity for 10 s. Each attempt has a timeout of 2 s, and is retried for 30 s.
Expected: from the 15th to the 24th second, the backlog is gone, or the receipts outnumber the unknown outcomes five times and have a quarter of the best rate.
Control: the load is a tenth."""
import collections
import os
import re
import time

from harness import IS_CONTROL, QUORLOG, Cluster, are_ready, expect, require, run_case, start_members, start_process, wait_until

INTERVAL_SECONDS, INTERVAL_COUNT, LATE_INTERVAL_COUNT = 3, 8, 3


def count_results(gateways):
    counts = collections.Counter()
    for gateway in gateways:
        for result, count in re.findall(r'^quorlog_appends_total\{result="(\w+)"\} (\S+)', gateway.send_request("/metrics")[1].decode(), re.M):
            counts[result] += int(float(count))
    return counts


def check():
    cpus = sorted(os.sched_getaffinity(0))
    require(len(cpus) >= 2, "the case needs two CPUs")
    cluster = Cluster(voter_flags=["--threads", 2, "--memory-limit", "1GiB", "--index-memory", "32MiB"])
    os.sched_setaffinity(0, cpus[:1])
    cluster.start_until_ready()
    start_process("busy.log", "sh", "-c", "while :; do :; done")
    os.sched_setaffinity(0, cpus[1:])
    gateways = [cluster.add_member("gateway", f"gateway-{number}") for number in range(60)]
    for gateway in gateways:
        gateway.flags = ["--relay", "always"]
    start_members(gateways)
    wait_until(lambda: are_ready(gateways), "the gateways to be ready")
    rate = min(24_000 * len(cpus[1:]), 120_000) // (10 if IS_CONTROL else 1)
    bench = start_process("bench.log", QUORLOG, "bench", "--servers", cluster.servers, "--rate", rate, "--producers", 600, "--duration", "10s", "--timeout", "30s")
    start_time, totals = time.monotonic(), [collections.Counter()]
    while len(totals) <= INTERVAL_COUNT and bench.poll() is None:
        time.sleep(max(0, start_time + len(totals) * INTERVAL_SECONDS - time.monotonic()))
        totals.append(count_results(gateways))
    rates = [(later["stored"] + later["duplicate"] - earlier["stored"] - earlier["duplicate"]) // INTERVAL_SECONDS for earlier, later in zip(totals, totals[1:])]
    require(max(rates) > 0, "no append was acknowledged")
    late = totals[-1] - totals[-1 - LATE_INTERVAL_COUNT]
    late_rate, unknown_rate = sum(rates[-LATE_INTERVAL_COUNT:]) // LATE_INTERVAL_COUNT, late["outcome_unknown"] // (LATE_INTERVAL_COUNT * INTERVAL_SECONDS)
    summary = f"receipts a second: {rates}; at the end {late_rate} receipts and {unknown_rate} unknown outcomes"
    expect(bench.poll() in (None, 0), f"bench exited with {bench.poll()}; {summary}")
    is_drained = totals[-1]["overloaded"] == totals[-2]["overloaded"] and totals[-1]["stored"] >= 0.9 * 10 * rate
    expect(is_drained or late_rate >= max(5 * unknown_rate, max(rates) / 4), summary)
    return summary


run_case(check)
