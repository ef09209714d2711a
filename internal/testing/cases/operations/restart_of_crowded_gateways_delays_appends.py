#!/usr/bin/env -S python3 -B
"""Steps: 3,000 default Go clients with TLS append through 200 gateways that nearly fill two CPUs. A quarter of the gateways drain and restart together.
Expected: no append fails, or waits over 500 ms. The environment can change each setting."""
import signal

from harness import IS_CONTROL, expect, require, run_case, start_members, stop_members
from lib_stress import ADMIN_DIRECTORY, Load, get_setting, start_crowded_gateways

MAX_WAIT_MILLISECONDS = 500


def check_waits():
    cluster, gateways, client_cpus = start_crowded_gateways(200, 2, "--drain-timeout", "4s")
    load = Load(gateways, 1, client_cpus, "-credentials", ADMIN_DIRECTORY, "-clients", 15 * len(gateways),
                "-interval", f"{get_setting('INTERVAL_MILLISECONDS', 500)}ms", "-ramp", "10s")
    load.measure(15, cluster.members, "ramp")
    before = load.measure(3, cluster.members, "before")
    require(before["longest_wait_ms"] <= MAX_WAIT_MILLISECONDS, f"the load waits too long without a restart: {before}")
    if not IS_CONTROL:
        restarted = gateways[:len(gateways) // 4]
        stop_members(restarted, signal.SIGTERM)
        start_members(restarted)
    totals = load.read_totals()
    after = load.measure(12, cluster.members, "after")
    longest_wait_ms, failed_count = max(totals["longest_wait_ms"], after["longest_wait_ms"]), totals["failed"] + after["failed_count"]
    summary = f"the longest wait is {longest_wait_ms} ms and {failed_count} appends failed; before the restart the load had {before}"
    expect(longest_wait_ms <= MAX_WAIT_MILLISECONDS and failed_count == 0, summary)
    return summary


run_case(check_waits, go_programs=["paced_clients"])
