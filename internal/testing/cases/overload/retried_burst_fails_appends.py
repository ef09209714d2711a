#!/usr/bin/env -S python3 -B
"""Steps: the voters share one CPU, and three gateways share another. `quorlog bench` measures their capacity without retries. It then offers
a quarter more for 8 s, and retries each append for 10 s. After 3 s the leader is paused for 900 ms.
Expected: no append fails, because the backlog is at most 3 s of that capacity. Control: the load is half of the capacity."""
import json
import os
import signal
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, Cluster, are_ready, expect, require, run_case, signal_members, start_members, wait_until

FIRST_RATE, RATE_GROWTH, HELD_SHARE = 10_000, 1.5, 0.85
REPORTED_FIELDS = ("acknowledged_per_second", "failed_count", "refused_attempt_count", "unknown_attempt_count", "p99_ms", "send_delay_p99_ms")


def start_load(cluster, rate, seconds, *flags):
    command = [QUORLOG, "bench", "--servers", cluster.servers, "--rate", int(rate), "--producers", 600, "--duration", f"{seconds}s", "--json", *flags]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def wait_for_result(load):
    return json.loads(load.communicate()[0])


def measure_capacity(cluster):
    rate, capacity = FIRST_RATE, 0
    while True:
        goodput = wait_for_result(start_load(cluster, rate, 2, "--no-retry"))["acknowledged_per_second"]
        capacity = max(capacity, goodput)
        if goodput < HELD_SHARE * rate:
            return capacity
        rate *= RATE_GROWTH


def check_burst_is_stored():
    cpus = sorted(os.sched_getaffinity(0))
    require(len(cpus) >= 4, "the case needs four CPUs")
    cluster = Cluster(voter_flags=["--memory-limit", "1GiB"])
    os.sched_setaffinity(0, cpus[:1])
    cluster.start_until_ready()
    os.sched_setaffinity(0, cpus[1:2])
    gateways = [cluster.add_member("gateway", f"gateway-{number}") for number in range(3)]
    start_members(gateways)
    wait_until(lambda: are_ready(gateways), "the gateways to be ready")
    os.sched_setaffinity(0, cpus[2:])
    capacity, leader = measure_capacity(cluster), cluster.find_leader()
    load = start_load(cluster, capacity * (0.5 if IS_CONTROL else 1.25), 8, "--timeout", "10s")
    time.sleep(3)
    signal_members([leader], signal.SIGSTOP)
    time.sleep(0.9)
    signal_members([leader], signal.SIGCONT)
    result = wait_for_result(load)
    summary = f"the capacity is {capacity:.0f} a second; the burst had " + ", ".join(f"{name} {result[name]}" for name in REPORTED_FIELDS)
    expect(result["failed_count"] == 0, summary)
    return summary


run_case(check_burst_is_stored)
