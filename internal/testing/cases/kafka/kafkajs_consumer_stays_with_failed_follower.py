#!/usr/bin/env -S python3 -B
"""Steps: a kafkajs consumer with default settings reads from a cluster with one follower. While it processes a record for 15 s, the follower is cut off from all other members, and
clients still reach it. The follower then lists every gateway as dead, so it cannot redirect a consumer. kafkajs keeps a preferred replica for 5 minutes,
so it stalls if a gateway has sent it to that follower.
FAULT=pause pauses the follower instead, which stalls the consumer with any FOLLOWER_COUNT. WAIT_SECONDS is the timeout for the next record.
Expected (K23): the gateway serves fetches when a client's follower fails it.
With CONTROL=1, the follower is cut off from the voters only, and so redirects the consumer."""
import json
import os
import signal
import time

from harness import IS_CONTROL, drop_packets, expect, poll_until, run_case, run_required, signal_members, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, read_lines, start_node_script

CONSUMER = """
const { Kafka, logLevel } = require('kafkajs')
const consumer = new Kafka({ brokers: process.argv[2].split(','), clientId: 'billing', logLevel: logLevel.INFO }).consumer({ groupId: 'billing' })
async function main() {
  await consumer.subscribe({ topics: ['payments'], fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => {
    console.log('record', `${message.value}`)
    if (`${message.value}` === 'before') await new Promise(resolve => setTimeout(resolve, 15000))
  } })
}
consumer.connect().then(main)
"""
FOLLOWER_NODE_ID = 1


def check_consumer_continues():
    cluster = create_cluster(gateway_count=2, follower_count=int(os.environ.get("FOLLOWER_COUNT", 1))).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", ["before"])
    time.sleep(2)
    brokers = json.loads(run_required("kcat", "-b", cluster.gateways[0].kafka_address, "-L", "-J", "-X", "client.id=billing"))["brokers"]
    follower = next(member for member in cluster.followers if {"id": FOLLOWER_NODE_ID, "name": member.kafka_address} in brokers)
    start_node_script("consumer", CONSUMER, ",".join(gateway.kafka_address for gateway in cluster.gateways))
    wait_until(lambda: read_lines("consumer.log", "record"), "the first record")
    if os.environ.get("FAULT") == "pause":
        signal_members([follower], signal.SIGSTOP)
    else:
        ips = ", ".join(member.ip for member in (cluster.voters if IS_CONTROL else cluster.members) if member is not follower)
        drop_packets(f"ip saddr {follower.ip} ip daddr {{ {ips} }}", f"ip daddr {follower.ip} ip saddr {{ {ips} }}")
    start_time, timeout_seconds = time.monotonic(), int(os.environ.get("WAIT_SECONDS", 35))
    append_lines(cluster, "payments", ["after"])
    has_read = poll_until(lambda: "after" in read_lines("consumer.log", "record"), timeout_seconds)
    expect(has_read, f"the consumer has read nothing for {timeout_seconds} s; {read_lines('consumer.log', '{')[-1][:350]}")
    return f"the consumer continued after {time.monotonic() - start_time:.0f} s"


run_case(check_consumer_continues)
