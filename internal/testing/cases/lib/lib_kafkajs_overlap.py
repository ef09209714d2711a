"""Lets an overlapping kafkajs `send` follow a lost response and a fault of the voters."""
import subprocess

from harness import IS_CONTROL, expect, require, wait_until
from lib_kafka import KafkaProxy, create_cluster, create_topic, read_lines, read_topic, start_node_script

PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const producer = new Kafka({ brokers: [process.argv[2]], logLevel: logLevel.NOTHING }).producer({ idempotent: true, retry: { initialRetryTime: 15000 } })
const sendRecords = length => producer.send({ topic: 'scans', messages: Array.from({ length }, (_, index) => ({ value: `${length}-${index}` })) })
producer.connect()
  .then(() => Promise.allSettled([sendRecords(Number(process.argv[3])), new Promise(resolve => process.stdin.once('data', resolve)).then(() => sendRecords(1))]))
  .then(() => console.log('done'))
"""


def check_overlap_after_fault(inject_fault):
    """inject_fault takes the cluster, whose log has the first `send` by then."""
    cluster = create_cluster(gateway_count=1)
    gateway = cluster.gateways[0]
    proxy = KafkaProxy(gateway)
    create_topic(cluster.start_until_ready(), "scans", 1)
    proxy.responses_to_drop = 1
    producer = start_node_script("producer", PRODUCER, proxy.kafka_address, 1000 if IS_CONTROL else 2000, stdin=subprocess.PIPE)
    wait_until(lambda: proxy.dropped_count == 1, "the lost response")
    inject_fault(cluster)
    wait_until(lambda: gateway.try_append(2), "an append after the fault")
    producer.stdin.write(b"\n")
    producer.stdin.flush()
    wait_until(lambda: read_lines("producer.log", "done"), "both sends")
    stored = read_topic(cluster, "scans")
    require(len(stored) >= 1000, f"only {len(stored)} records are stored")
    expect(len(stored) == len(set(stored)), f"{len(stored) - len(set(stored))} records are stored twice")
    return f"{len(stored)} records are stored once"
