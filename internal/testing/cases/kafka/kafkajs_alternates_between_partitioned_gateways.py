#!/usr/bin/env -S python3 -B
"""Steps: a kafkajs producer with request IDs has all three gateways as bootstrap servers. Its own gateway and that one's successor lose their links to the voters.
Expected: it moves to the third gateway, and gets an acknowledgement within WAIT_SECONDS (90).
With CONTROL=1, only its own gateway loses those links."""
import json
import os
import time

from harness import IS_CONTROL, drop_packets, expect, poll_until, require, run_case, run_required, wait_until
from lib_kafka import KAFKAJS_PRODUCER, create_cluster, create_topic, read_lines, start_node_script

CLIENT_ID, WAIT_SECONDS = "depot-1", int(os.environ.get("WAIT_SECONDS", 90))


def list_client_gateways(cluster):
    """Return the gateways in the order of the partition's replicas for CLIENT_ID."""
    metadata = json.loads(run_required("kcat", "-b", cluster.gateways[0].kafka_address, "-L", "-J", "-t", "payments", "-X", f"client.id={CLIENT_ID}"))
    addresses = {broker["id"]: broker["name"] for broker in metadata["brokers"]}
    gateways = {gateway.kafka_address: gateway for gateway in cluster.gateways}
    return [gateways[addresses[replica["id"]]] for replica in metadata["topics"][0]["partitions"][0]["replicas"]]


def check_producer_moves():
    cluster = create_cluster(gateway_count=3).start_until_ready()
    create_topic(cluster, "payments", 1)
    time.sleep(3)
    gateways = list_client_gateways(cluster)
    require(len(gateways) == 3, "the metadata lacks a gateway")
    source = KAFKAJS_PRODUCER.replace("[broker],", "broker.split(','),").replace(", metadataMaxAge: 2000", "")
    source = source.replace("key: value, value }", "key: value, value, headers: { 'quorlog-request-id': value } }")
    start_node_script("producer", source, ",".join(gateway.kafka_address for gateway in gateways), CLIENT_ID)
    count_acknowledgements = lambda: len(read_lines("producer.log", "acknowledged"))
    wait_until(count_acknowledgements, "the first acknowledgement")
    voter_ips, gateway_ips = (", ".join(member.ip for member in members) for members in (cluster.voters, gateways[:1 if IS_CONTROL else 2]))
    drop_packets(f"ip saddr {{ {gateway_ips} }} ip daddr {{ {voter_ips} }}", f"ip daddr {{ {gateway_ips} }} ip saddr {{ {voter_ips} }}")
    time.sleep(1)
    count, start_time = count_acknowledgements(), time.monotonic()
    has_progress = poll_until(lambda: count_acknowledgements() > count, WAIT_SECONDS)
    require(gateways[2].try_append(5), "the third gateway accepts no append")
    expect(has_progress, f"no acknowledgement in {WAIT_SECONDS} s; failed sends: {read_lines('producer.log', 'failed')[-2:]}")
    return f"the producer continued after {time.monotonic() - start_time:.0f} s"


run_case(check_producer_moves)
