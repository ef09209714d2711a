"""Runs programs/mixed_callers."""
import json
from pathlib import Path

from harness import Cluster, are_ready, get_last_line, require, start_members, start_process, wait_until
from lib_delay import delay_connections
from lib_stress import mount_memory_disk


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
