"""Runs programs/mixed_callers."""
import json
from pathlib import Path

from harness import IS_CONTROL, Cluster, are_ready, expect, get_last_line, require, start_members, start_process, wait_until
from lib_delay import delay_connections, delay_enabled
from lib_stress import mount_memory_disk

RATE, LOAD_SECONDS = 200, 24


def start_distant_gateway():
    """Return a cluster and its gateway, whose round trip to the voters takes 400 ms."""
    mount_memory_disk("production", "2g")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")
    delay_connections(gateway, cluster.voters, 0.2)
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    return cluster, gateway


def start_callers(gateway, groups):
    process = start_process("load.log", "bin/mixed_callers", gateway.address, json.dumps(groups))
    wait_until(lambda: "started" in Path("load.log").read_text(), "the callers to connect")
    return process


def wait_for_results(process):
    require(process.wait(90) == 0, "mixed_callers failed")
    return json.loads(get_last_line(Path("load.log").read_text()))


def check_appends_on_long_path(is_fast_at_first):
    """The gateway's round trip to the voters takes 1.6 s, from its start or after its first append."""
    mount_memory_disk("production", "2g")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")
    if is_fast_at_first:
        delay_enabled.clear()
    delay_connections(gateway, cluster.voters, 0.8)
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    if is_fast_at_first:
        wait_for_results(start_callers(gateway, [{"Name": "first", "Client": "a", "Rate": 10, "Seconds": 1, "TimeoutMs": 30000}]))
        Path("load.log").unlink()
        delay_enabled.set()
    groups = [{"Name": "long", "Client": "a", "FailFast": True, "Rate": RATE, "Seconds": LOAD_SECONDS, "TimeoutMs": 30000}]
    groups += [{"Name": f"short-{timeout}", "Client": "b", "Rate": 10, "Seconds": LOAD_SECONDS, "TimeoutMs": 30000 if IS_CONTROL else timeout}
               for timeout in (500, 1000, 1500, 2000)]
    result = wait_for_results(start_callers(gateway, groups))["long"]
    expect(result["acknowledged"] >= 0.99 * RATE * LOAD_SECONDS, result)
    return result
