#!/usr/bin/env -S python3 -B
"""Steps: 800 default Go clients with TLS append through 16 gateways that share one CPU. Ten times as many then connect at once, and triple the rate.
Expected: no append of either group fails, and no connected client waits over 3 s. The environment can change each setting."""
from harness import IS_CONTROL, expect, run_case
from lib_stress import ADMIN_DIRECTORY, Load, get_setting, start_crowded_gateways

CLIENT_COUNT, INTERVAL_MILLISECONDS, PROCESS_COUNT = get_setting("CLIENT_COUNT", 800), get_setting("INTERVAL_MILLISECONDS", 200), 4


def check_waits():
    cluster, gateways, client_cpus = start_crowded_gateways(16, 1)
    connected = Load(gateways, 1, client_cpus, "-credentials", ADMIN_DIRECTORY, "-clients", CLIENT_COUNT, "-interval", f"{INTERVAL_MILLISECONDS}ms", "-ramp", "3s")
    connected.measure(5, cluster.members, "ramp")
    before = connected.measure(3, cluster.members, "before")
    storm = Load(gateways, 0 if IS_CONTROL else PROCESS_COUNT, client_cpus, "-credentials", ADMIN_DIRECTORY, "-clients", 10 * CLIENT_COUNT // PROCESS_COUNT,
                 "-interval", f"{5 * INTERVAL_MILLISECONDS}ms", "-ramp", "1ms", name="storm")
    during = connected.measure(get_setting("DURATION_SECONDS", 35), cluster.members, "storm")
    newcomers = storm.read_totals()
    summary = f"the connected clients have {during}, and had {before}; the new ones have {dict(newcomers)}; last error: {connected.last_error or storm.last_error}"
    expect(during["failed_count"] + newcomers["failed"] == 0 and during["longest_wait_ms"] <= 3000, summary)
    return summary


run_case(check_waits, go_programs=["paced_clients"])
