#!/usr/bin/env -S python3 -B
"""Steps: one of three gateways is cut off from all other members, and clients can still reach it. A kafkajs idempotent producer and an admin client
then start with two bootstrap servers: that gateway, and a healthy one. Their first Metadata asks for all topics.
kafkajs changes its bootstrap server only if connecting fails, so it stays with that gateway if the gateway closes the connection.
Expected: the clients learn the other gateways, the admin client lists every topic, and the producer stores its record.
With CONTROL=1, the gateway is not cut off."""
import time

from harness import IS_CONTROL, drop_packets, expect, poll_until, run_case, run_required, wait_until
from lib_kafka import create_cluster, create_topic, read_lines, read_topic, start_node_script

CLIENT = """
const { Kafka, logLevel } = require('kafkajs')
const [brokers, role] = process.argv.slice(2)
const kafka = new Kafka({ brokers: brokers.split(','), clientId: role, logLevel: logLevel.ERROR })

async function main() {
  if (role === 'admin') {
    const admin = kafka.admin()
    await admin.connect()
    for (let index = 0; index < 10; index++) {
      if (!(await admin.listTopics()).includes('payments')) throw new Error('listTopics omits payments')
    }
    return admin.describeCluster()
  }
  const producer = kafka.producer({ idempotent: true })
  await producer.connect()
  await producer.send({ topic: 'payments', messages: [{ key: role, value: role }] })
}
main().then(() => console.log('result success'), error => console.log('result', error.message))
"""
ROLES = ["producer", "admin"]


def check_clients_start():
    cluster = create_cluster(gateway_count=3).start_until_ready()
    create_topic(cluster, "payments", 1)
    isolated, healthy = cluster.gateways[:2]
    time.sleep(3)
    run_required("kcat", "-b", isolated.kafka_address, "-L", "-t", "payments")  # The gateway caches the topic.
    if not IS_CONTROL:
        ips = ", ".join(member.ip for member in cluster.members if member is not isolated)
        drop_packets(f"ip saddr {isolated.ip} ip daddr {{ {ips} }}", f"ip daddr {isolated.ip} ip saddr {{ {ips} }}")
        wait_until(lambda: not isolated.is_ready(), "the gateway to lose its quorum")
        time.sleep(8)
    for role in ROLES:
        start_node_script(role, CLIENT, f"{isolated.kafka_address},{healthy.kafka_address}", role)
    poll_until(lambda: all(read_lines(f"{role}.log", "result") for role in ROLES), 35)
    results = {role: (read_lines(f"{role}.log", "result") or ["no result within 35 s"])[0] for role in ROLES}
    expect(set(results.values()) == {"success"}, f"with a healthy bootstrap server, the results are {results}; the topic has {read_topic(cluster, 'payments')}")
    return "all clients started"


run_case(check_clients_start)
