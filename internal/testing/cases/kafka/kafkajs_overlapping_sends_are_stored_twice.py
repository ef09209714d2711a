#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer starts two overlapping `send` calls for one partition, with 1 and 2 records. A proxy resets the
connection instead of delivering the first Produce response. kafkajs rolls its sequence back, and the second call takes the sequences 0 and 1.
The gateway stores that batch although sequence 0 is stored, and then the first call's retry as sequence 2.
Expected: no record is stored twice, and each acknowledged one is stored. A Kafka broker refuses the overlapping batch.
With CONTROL=1, each `send` is awaited."""
from collections import Counter

from harness import IS_CONTROL, expect, require, run_case, wait_until
from lib_kafka import KafkaProxy, create_cluster, create_topic, read_lines, read_topic, start_node_script

PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, mode] = process.argv.slice(2)
const producer = new Kafka({ brokers: [broker], logLevel: logLevel.NOTHING }).producer({ idempotent: true })
const sendValues = (...values) => producer.send({ topic: 'payments', messages: values.map(value => ({ key: 'invoice-1', value })) })
  .then(() => values.forEach(value => console.log('acknowledged', value)), error => console.log('failed', values, error.type))

async function main() {
  await producer.connect()
  const first = sendValues('payment-0')
  await (mode === 'awaited' ? first : new Promise(resolve => setTimeout(resolve, 100)))
  await Promise.all([first, sendValues('payment-1', 'payment-2')])
  console.log('done')
}
main()
"""


def check_records_are_stored_once():
    cluster = create_cluster(gateway_count=1)
    proxy = KafkaProxy(cluster.gateways[0])
    cluster.start_until_ready()
    create_topic(cluster, "payments", 1)
    proxy.responses_to_drop = 1
    start_node_script("producer", PRODUCER, proxy.kafka_address, "awaited" if IS_CONTROL else "overlapping")
    wait_until(lambda: read_lines("producer.log", "done"), "both sends")
    require(proxy.dropped_count == 1, "the proxy dropped no response")
    stored = read_topic(cluster, "payments")
    expect(max(Counter(stored).values()) == 1 and set(read_lines("producer.log", "acknowledged")) <= set(stored), f"the log has {stored}")
    return f"the log has {stored}"


run_case(check_records_are_stored_once)
