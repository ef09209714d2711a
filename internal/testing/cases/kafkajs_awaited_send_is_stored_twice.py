#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer awaits each `send`, as docs/kafka.md advises, of one record without a key to a topic with 3 partitions.
A proxy resets the connection instead of delivering one Produce response. kafkajs partitions the retry anew, and reuses the first partition's
sequence for later records.
Expected: each record is stored once, and the producer continues after the single lost response.
With CONTROL=1, the records have keys."""
from collections import Counter

from harness import IS_CONTROL, expect, require, run_case, wait_until
from lib_kafka import KafkaProxy, create_cluster, create_topic, read_lines, read_topic, start_node_script

PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, keyMode] = process.argv.slice(2)
const producer = new Kafka({ brokers: [broker], logLevel: logLevel.NOTHING }).producer({ idempotent: true })

async function main() {
  await producer.connect()
  for (let index = 0; index < 60; index++) {
    const value = `payment-${index}`
    await producer.send({ topic: 'payments', messages: [{ key: keyMode === 'keyed' ? value : null, value }] })
      .then(() => console.log('acknowledged', value), error => console.log('failed', value, error.type))
  }
  console.log('done')
}
main()
"""


def check_records_are_stored_once():
    cluster = create_cluster(gateway_count=1)
    proxy = KafkaProxy(cluster.gateways[0])
    cluster.start_until_ready()
    create_topic(cluster, "payments", 3)
    proxy.responses_to_drop = 1
    start_node_script("producer", PRODUCER, proxy.kafka_address, "keyed" if IS_CONTROL else "keyless")
    wait_until(lambda: read_lines("producer.log", "done"), "60 sends", 60)
    require(proxy.dropped_count == 1, "the proxy dropped no response")
    duplicates = [value for value, count in Counter(read_topic(cluster, "payments")).items() if count > 1]
    failures = read_lines("producer.log", "failed")
    expect(not duplicates and not failures, f"stored twice: {duplicates}; {len(failures)} of 60 sends failed, the last with {failures[-1:]}")
    return "60 records are stored once"


run_case(check_records_are_stored_once)
