#!/usr/bin/env -S python3 -B
"""Steps: with no fault, a new idempotent kafkajs producer awaits one `send` of 132,000 small records without keys, 2 MB in all, to 64 partitions. It then sends
one record to each partition. The gateway checks each partition's first batch for overlaps, one after the other, with 4,096 lookups each. That uses up
the request's 5 s, so the later partitions are refused although the earlier ones are stored. kafkajs partitions its retry anew.
Expected: both sends succeed, and each record is stored once.
With CONTROL=1, the small send comes first, so the large one needs no lookups."""
from collections import Counter

from harness import IS_CONTROL, expect, poll_until, run_case
from lib_kafka import create_cluster, create_topic, read_lines, read_topic, start_node_script

PARTITION_COUNT, RECORD_COUNT = 64, 132_000
CLIENT = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, ...recordCounts] = process.argv.slice(2)
const producer = new Kafka({ brokers: [broker], logLevel: logLevel.ERROR }).producer({ idempotent: true })

async function main() {
  await producer.connect()
  for (const recordCount of recordCounts) {
    const messages = [...Array(Number(recordCount)).keys()].map(index => ({ value: `${recordCount}-${index}` }))
    await producer.send({ topic: 'scans', messages }).then(() => console.log('result success'), error => console.log('result', error.message))
  }
}
main()
"""


def check_records_are_stored_once():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "scans", PARTITION_COUNT)
    record_counts = sorted([PARTITION_COUNT, RECORD_COUNT], reverse=not IS_CONTROL)
    start_node_script("client", CLIENT, cluster.gateways[0].kafka_address, *record_counts)
    poll_until(lambda: len(read_lines("client.log", "result")) == 2, 120)
    results, counts = read_lines("client.log", "result"), Counter(read_topic(cluster, "scans"))
    duplicate_count = sum(count > 1 for count in counts.values())
    expect(results == ["success"] * 2 and len(counts) == sum(record_counts) and not duplicate_count,
           f"the sends of {record_counts} records ended with {results}; {len(counts)} records are stored, {duplicate_count} of them more than once")
    return "each record is stored once"


run_case(check_records_are_stored_once)
