#!/usr/bin/env -S python3 -B
"""Steps: two gateways are paused, and the voters restart with their disks at new IP addresses, which their DNS names follow later. A new gateway has
one voter and those two gateways in --join, and acknowledges appends. The two gateways resume, and find the voters once DNS is updated 4 s later. No other cluster exists.
Expected: the new gateway keeps acknowledging appends. Control: the voters keep their addresses."""
import signal
import time

from harness import (IS_CONTROL, NATIVE_PORT, Cluster, NameServer, allocate_ip, are_ready, expect, get_last_line, poll_until, run_case, signal_members,
                     start_members, start_process, stop_members, wait_until)


def start_gateway(gateway, addresses):
    gateway.start_with_flags("--role", "gateway", "--name", gateway.name, "--listen", gateway.address, "--join", ",".join(addresses))


def check_gateway_keeps_serving():
    cluster = Cluster().start_until_ready()
    name_server = NameServer(cluster)
    name_server.ips = {f"{voter.name}.test": voter.ip for voter in cluster.voters}
    voter_names = [f"{name}:{NATIVE_PORT}" for name in name_server.ips]
    seeds = [cluster.add_member("gateway", f"seed-{index}") for index in range(2)]
    for seed in seeds:
        start_gateway(seed, voter_names)
    for seed in seeds:
        seed.append_events(seed.name, 3)
    signal_members(seeds, signal.SIGSTOP)
    stop_members(cluster.voters, signal.SIGTERM)
    for voter in [] if IS_CONTROL else cluster.voters:
        voter.ip = allocate_ip()
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the voters to be ready")
    gateway = cluster.add_member("gateway")
    start_gateway(gateway, [cluster.voters[0].address, *(seed.address for seed in seeds)])
    gateway.append_events("before", 5)
    time.sleep(2)
    signal_members(seeds, signal.SIGCONT)
    time.sleep(4)
    name_server.ips = {f"{voter.name}.test": voter.ip for voter in cluster.voters}
    is_recovered = poll_until(lambda: all(seed.try_append(0) for seed in seeds), 15)
    time.sleep(4)
    expect(gateway.try_append(8), f"the gateway acknowledges no append; its seeds do: {bool(is_recovered)}; its log ends with {get_last_line(gateway.log_path.read_text())}")
    return "the gateway appends"


run_case(check_gateway_keeps_serving)
