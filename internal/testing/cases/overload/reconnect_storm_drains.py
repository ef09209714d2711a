#!/usr/bin/env -S python3 -B
"""Steps: 8,000 default Go clients with TLS append through 16 gateways that share one CPU. All gateways are killed and restarted.
Expected: the earlier rate returns before the gateways have had their CPU for 60 s, and within 240 s. The environment can change each setting."""
from harness import IS_CONTROL, expect, list_states, run_case, start_members, stop_members, wait_until
from lib_stress import ADMIN_DIRECTORY, Load, get_setting, print_progress, read_cpu_seconds, start_crowded_gateways

CLIENT_COUNT, PROCESS_COUNT = get_setting("CLIENT_COUNT", 8000), 8
INTERVAL_SECONDS, RAMP_SECONDS = get_setting("INTERVAL_SECONDS", 5), get_setting("RAMP_SECONDS", 15)
RECOVERY_SECONDS = get_setting("RECOVERY_SECONDS", 60)


def check_clients_recover():
    cluster, gateways, client_cpus = start_crowded_gateways(16, 1)
    load = Load(gateways, PROCESS_COUNT, client_cpus, "-credentials", ADMIN_DIRECTORY, "-clients", CLIENT_COUNT // PROCESS_COUNT,
                "-interval", f"{INTERVAL_SECONDS}s", "-ramp", f"{RAMP_SECONDS}s")
    for _ in range(RAMP_SECONDS // 5 + 1):
        load.measure(5, cluster.members, "ramp")

    def measure_steady_rates():
        rates = load.measure(5, cluster.members, "before")
        return rates["acknowledged"] > 0.85 * CLIENT_COUNT / INTERVAL_SECONDS and not rates["failed"] and rates
    before = wait_until(measure_steady_rates, "the cluster to carry the load")
    if not IS_CONTROL:
        stop_members(gateways)
        start_members(gateways)
    start_cpu_seconds = read_cpu_seconds(gateway.process for gateway in gateways)
    for index in range(4 * RECOVERY_SECONDS // 5):
        after = load.measure(5, cluster.members, "after")
        if after["acknowledged"] > 0.85 * before["acknowledged"] and after["waiting"] < CLIENT_COUNT / 20 and after["dials"] < CLIENT_COUNT / 50 + before["dials"]:
            return f"recovered within {5 * index + 5} s: {after}"
        if read_cpu_seconds(gateway.process for gateway in gateways) - start_cpu_seconds >= RECOVERY_SECONDS:
            break
    print_progress(list_states(cluster.voters))
    expect(False, f"{5 * index + 5} s after the fault the rates are {after}; before it they were {before}; last error: {load.last_error}")


run_case(check_clients_recover, go_programs=["paced_clients"])
