#!/usr/bin/env -S python3 -B
"""Steps: 200 idempotent kafkajs producers of one gateway each await one send of 25 records without keys to a topic of 12 partitions, at the same time. Nothing fails.
Expected: all sends succeed, and each record is stored once. With CONTROL=1 the producers send one after another."""
import collections

from harness import IS_CONTROL, expect, run_case, wait_until
from lib_kafka import create_cluster, create_topic, read_lines, read_topic, start_node_script

PRODUCER_COUNT = 200
# Arguments: BROKER PRODUCER_COUNT IS_SERIAL.
PRODUCERS = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, producerCount, isSerial] = process.argv.slice(2)
async function sendRecords(producer, number) {
  const messages = Array.from({ length: 25 }, (_, index) => ({ value: `${number}/${index}` }))
  console.log('result', await producer.send({ topic: 'payments', messages }).then(() => 'acknowledged', error => error.type || error.message))
}
async function main() {
  const producers = Array.from({ length: producerCount }, (_, number) => new Kafka({ brokers: [broker], clientId: `depot-${number}`, logLevel: logLevel.NOTHING }).producer({ idempotent: true }))
  for (const producer of producers) await producer.connect()
  for (const [number, producer] of producers.entries()) {
    const sent = sendRecords(producer, number)
    if (isSerial === 'True') await sent
  }
}
main()
"""


def check_sends():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    create_topic(cluster, "payments", 12)
    start_node_script("producers", PRODUCERS, gateway.kafka_address, PRODUCER_COUNT, IS_CONTROL)
    wait_until(lambda: len(read_lines("producers.log", "result")) == PRODUCER_COUNT, "the results of all sends")
    results, counts = collections.Counter(read_lines("producers.log", "result")), collections.Counter(read_topic(cluster, "payments"))
    repeated_count = sum(count > 1 for count in counts.values())
    refusals = [line.partition("api=")[2] for line in gateway.log_path.read_text().splitlines() if "refused a Kafka request" in line]
    summary = f"{repeated_count} of {len(counts)} records are stored repeatedly; the sends had the results {dict(results)}; the gateway logged {refusals[:1]}"
    expect(repeated_count == 0 and results == {"acknowledged": PRODUCER_COUNT}, summary)
    return summary


run_case(check_sends)
