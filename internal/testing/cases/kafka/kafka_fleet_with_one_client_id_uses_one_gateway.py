#!/usr/bin/env -S python3 -B
"""Steps: 48 hosts with one client.id, as with a library's default, each load metadata from one of 6 gateways and stay connected to the leader that it names.
They repeat that, as clients do every 5 minutes. The gateway to which the ID leads is then restarted.
Expected: no gateway serves over half of the hosts, and all gateways name the same one for a host. With CONTROL=1, each host has its own client.id."""
import collections

from harness import IS_CONTROL, allocate_ip, expect, poll_until, run_case, stop_members, wait_until
from lib_kafka import create_cluster
from lib_kafka_routing import connect_to_broker, find_gateway_ip, request_gateway_ip

HOST_COUNT = 48
connections_by_host = {}


def get_client_id(host_ip):
    return host_ip if IS_CONTROL else "rdkafka"


def find_leader_ip(broker_ip, host_ip):
    return find_gateway_ip(broker_ip, host_ip, get_client_id(host_ip))


def move_to_leader(leader_ip, host_ip):
    if host_ip in connections_by_host:
        connections_by_host[host_ip].close()
    connections_by_host[host_ip] = connect_to_broker(leader_ip, host_ip)
    request_gateway_ip(connections_by_host[host_ip], get_client_id(host_ip))


def expect_spread(gateways, host_ips, context):
    host_counts = collections.Counter()

    def is_spread():
        host_counts.clear()
        for index, host_ip in enumerate(host_ips):
            leader_ip = find_leader_ip(gateways[index % len(gateways)].ip, host_ip)
            move_to_leader(leader_ip, host_ip)
            host_counts[leader_ip] += 1
        return max(host_counts.values()) <= HOST_COUNT / 2

    def count_disagreements():
        return sum(len({find_leader_ip(gateway.ip, host_ip) for gateway in gateways}) > 1 for host_ip in host_ips)
    expect(poll_until(lambda: is_spread() and not count_disagreements(), 60, 1),
           f"{context}, the gateways serve {sorted(host_counts.values())} hosts, and disagree about {count_disagreements()}")
    return sorted(host_counts.values())


def check_fleet_is_spread():
    cluster, host_ips = create_cluster(gateway_count=6).start_until_ready(), [allocate_ip() for _ in range(HOST_COUNT)]
    gateways = cluster.gateways
    wait_until(lambda: all(gateway.get_status().get("feature_level", 0) >= 4 for gateway in gateways), "feature level 4")
    first_ip = wait_until(lambda: len(ips := {find_leader_ip(gateway.ip, host_ips[0]) for gateway in gateways}) == 1 and ips.pop(), "one view of gossip")
    expect_spread(gateways, host_ips, "at the start")
    stop_members([restarted := next(gateway for gateway in gateways if gateway.ip == first_ip)])
    restarted.start_process()
    wait_until(restarted.is_ready, f"{restarted.name} to be ready")
    return f"the gateways serve {expect_spread(gateways, host_ips, 'after the restart')} hosts"


run_case(check_fleet_is_spread)
