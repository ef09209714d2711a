#!/usr/bin/env -S python3 -B
"""Steps: a test copy of the cluster runs at other addresses, and a reused IP address merges the two gossip lists. Three production voters are down,
and a production gateway starts. A Kafka client asks it for the brokers, and a Go client that is configured with only that gateway appends.
Expected (B1, B12): the metadata names no gateway of the copy, and the copy gets no append.
Control: no IP address is reused."""
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_command, stop_members, wait_until
from lib_known import create_cold_copy, reuse_gateway_address


def check_clients_stay_in_production():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("common", 5)
    copy = create_cold_copy(cluster).start_until_ready()
    old_gateway = cluster.add_member("gateway", "old-gateway")
    cluster.start_until_ready()
    time.sleep(2)
    if not IS_CONTROL:
        reuse_gateway_address(old_gateway, copy)
    stop_members(cluster.voters[:3])
    time.sleep(8)
    gateway = cluster.add_member("gateway")
    gateway.start_process()
    wait_until(lambda: len(gateway.get_json("/v1/members").get("members", [])) > 2, "the gateway to gossip")
    metadata = run_command("kcat", "-b", gateway.kafka_address, "-L", "-m", 5).stdout
    expect(IS_CONTROL or old_gateway.kafka_address not in metadata, f"the metadata names the copy's gateway at {old_gateway.kafka_address}: {metadata}")
    run_command(QUORLOG, "append", "--servers", gateway.address, "--timeout", "8s", "--request-id", "payment", input="payment\n")
    stored = list(copy.voters[0].read_request_ids().values())
    expect(len(stored) == 5, f"the copy has {stored}, expected only the 5 common events")
    return "no client was led to the copy"


run_case(check_clients_stay_in_production)
