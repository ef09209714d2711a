#!/usr/bin/env -S python3 -B
"""Steps: one Kafka client with librdkafka's default client.id is behind a NAT pool of 32 addresses. It connects to its gateway 32 times, one after the other.
Expected: all 6 gateways still name one gateway for it, whichever address they see. Otherwise it stalls as in kafka_consumers_stall_behind_source_nat.
Control: the pool has 7 addresses."""
import itertools
import time

from harness import IS_CONTROL, allocate_ip, expect, run_case, wait_until
from lib_kafka import create_cluster
from lib_kafka_routing import find_gateway_ip

CLIENT_ID = "rdkafka"


def check_members_agree():
    gateways = create_cluster(gateway_count=6).start_until_ready().gateways
    pool_ips = [allocate_ip() for _ in range(7 if IS_CONTROL else 32)]

    def find_agreed_ip():
        named_ips = {find_gateway_ip(gateway.ip, pool_ips[0], CLIENT_ID) for gateway in gateways}
        return len(named_ips) == 1 and named_ips.pop()
    wait_until(lambda: all(len(gateway.get_json("/v1/members").get("members", [])) == 11 for gateway in gateways), "one view of gossip")
    own_ip = wait_until(find_agreed_ip, "one gateway for the client")
    for source_ip in pool_ips:
        find_gateway_ip(own_ip, source_ip, CLIENT_ID)
    time.sleep(3)  # Members check a gateway every 2 s.
    named_ips = {find_gateway_ip(gateway.ip, source_ip, CLIENT_ID) for gateway, source_ip in itertools.product(gateways, pool_ips)}
    expect(len(named_ips) == 1, f"the members name {len(named_ips)} gateways for one client")
    return "the members name one gateway"


run_case(check_members_agree)
