#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer uploads 40,000 records of 1,500 bytes in one gzip `send`, without request IDs, to an idle gateway of 128 MiB. The gateway's
link to the voters carries 50 Mbit/s. The compressed request is small, so it is read whole, and all its parts share one deadline of 5 s.
Expected: the send succeeds, as it does in 14 s without compression (CONTROL=1)."""
import os

from harness import IS_CONTROL, NATIVE_PORT, expect, poll_until, run_case, run_required
from lib_kafka import create_cluster, create_topic, read_lines, read_topic, start_node_script

RECORD_COUNT = int(os.environ.get("RECORD_COUNT", 40000))
PRODUCER = """
const { Kafka, logLevel, CompressionTypes } = require('kafkajs')
const [broker, count, codec] = process.argv.slice(2)
const producer = new Kafka({ brokers: [broker], logLevel: logLevel.ERROR }).producer({ idempotent: true })
const messages = Array.from({ length: +count }, (_, index) => ({ key: `parcel-${index}`, value: `${index}`.padEnd(1500, '.') }))
producer.connect().then(() => producer.send({ topic: 'scans', messages, compression: CompressionTypes[codec] }))
  .then(() => console.log('result success', process.uptime()), error => console.log('result', error.name, error.cause?.type ?? error.message))
"""


def check_send_completes():
    cluster = create_cluster(gateway_count=1)
    gateway = cluster.gateways[0]
    gateway.flags += ["--memory-limit", "128MiB"]
    cluster.start_until_ready()
    create_topic(cluster, "scans", 24)
    run_required("tc", *"qdisc add dev lo root handle 1: htb".split())
    run_required("tc", *f"class add dev lo parent 1: classid 1:2 htb rate {os.environ.get('RATE', '50mbit')}".split())
    run_required("tc", *f"filter add dev lo parent 1: protocol ip u32 match ip src {gateway.ip} match ip dport {NATIVE_PORT} 0xffff flowid 1:2".split())
    start_node_script("producer", PRODUCER, gateway.kafka_address, RECORD_COUNT, "None" if IS_CONTROL else "GZIP")
    result = poll_until(lambda: read_lines("producer.log", "result"), int(os.environ.get("WAIT_SECONDS", 120)))
    summary = f"the send has the result {result}, and {len(read_topic(cluster, 'scans'))} of {RECORD_COUNT} records are stored"
    expect(result and "success" in result[0], summary)
    return summary


run_case(check_send_completes)
