#!/usr/bin/env -S python3 -B
"""Steps: packets to the voters take 40 ms, as between regions. 400 idempotent kafkajs producers of one gateway each await one send of 25 records without keys
to a topic of 12 partitions, at the same time. Nothing fails.
Expected: all sends succeed, and each record is stored once. With CONTROL=1 packets have no delay."""
import collections

from harness import IS_CONTROL, expect, poll_until, run_case
from lib_kafka import create_cluster, create_topic, read_lines, read_topic, start_node_script
from lib_packet_delay import delay_packets_to

PRODUCER_COUNT, DELAY_MS = 400, 40
# Arguments: BROKER PRODUCER_COUNT.
PRODUCERS = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, producerCount] = process.argv.slice(2)
async function sendRecords(producer, number) {
  const messages = Array.from({ length: 25 }, (_, index) => ({ value: `${number}/${index}` }))
  console.log('result', await producer.send({ topic: 'payments', messages }).then(() => 'acknowledged', error => error.type || error.message))
}
const producers = Array.from({ length: producerCount }, (_, number) => new Kafka({ brokers: [broker], clientId: `depot-${number}`, logLevel: logLevel.NOTHING }).producer({ idempotent: true }))
Promise.all(producers.map(producer => producer.connect())).then(() => producers.forEach(sendRecords))
"""


def check_sends():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    create_topic(cluster, "payments", 12)
    if not IS_CONTROL:
        delay_packets_to(cluster.voters, DELAY_MS)
    start_node_script("producers", PRODUCERS, gateway.kafka_address, PRODUCER_COUNT)

    def count_repeated_records():
        return sum(count > 1 for count in collections.Counter(read_topic(cluster, "payments")).values())
    poll_until(lambda: len(read_lines("producers.log", "result")) == PRODUCER_COUNT or count_repeated_records(), 180, 1)
    results, repeated_count = collections.Counter(read_lines("producers.log", "result")), count_repeated_records()
    refusals = [line.partition("api=")[2] for line in gateway.log_path.read_text().splitlines() if "refused a Kafka request" in line]
    summary = f"{repeated_count} records are stored repeatedly; the sends had the results {dict(results)}; the gateway logged {refusals[:1]}"
    expect(repeated_count == 0 and results == {"acknowledged": PRODUCER_COUNT}, summary)
    return summary


run_case(check_sends, go_programs=["delay_packets"])
