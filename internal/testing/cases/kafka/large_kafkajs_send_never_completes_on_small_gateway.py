#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer uploads a backlog of 60,000 scans of 200 bytes in one `send`, each with a key and `quorlog-request-id`, as docs/kafka.md advises.
The request has 16 MB, and each of its 24 batches is below Kafka's 1 MiB. The gateway has the recommended 128 MiB and no other client. It charges 512 bytes for each
record with a request ID, for all batches at once, so the last batches exceed its 32 MiB and get NOT_ENOUGH_REPLICAS. kafkajs repeats the whole request, and
the gateway then closes each connection, until the retries end. maxRetryTime only shortens the case.
Expected (K24, K10): the send succeeds, or fails with a final error such as MESSAGE_TOO_LARGE.
With CONTROL=1, the gateway has no memory limit."""
from harness import IS_CONTROL, expect, poll_until, run_case
from lib_kafka import create_cluster, create_topic, read_lines, read_topic, start_node_script

RECORD_COUNT = 60000
PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const producer = new Kafka({ brokers: [process.argv[2]], logLevel: logLevel.ERROR, retry: { maxRetryTime: 300 } }).producer({ idempotent: true })
const messages = Array.from({ length: +process.argv[3] }, (_, index) => (
  { key: `parcel-${index}`, value: `${index}`.padEnd(200, '.'), headers: { 'quorlog-request-id': `depot-7/scan-${index}` } }))
producer.connect().then(() => producer.send({ topic: 'scans', messages }))
  .then(() => console.log('result success'), error => console.log('result', error.name, error.cause?.type ?? error.message))
"""


def check_send_completes():
    cluster = create_cluster(gateway_count=1)
    cluster.gateways[0].flags += [] if IS_CONTROL else ["--memory-limit", "128MiB"]
    cluster.start_until_ready()
    create_topic(cluster, "scans", 24)
    start_node_script("producer", PRODUCER, cluster.gateways[0].kafka_address, RECORD_COUNT)
    result = poll_until(lambda: read_lines("producer.log", "result"), 120)
    stored_count = len(read_topic(cluster, "scans"))
    expect(result and ("success" in result[0] or "TOO_LARGE" in result[0]),
           f"the send has the result {result} and {stored_count} of {RECORD_COUNT} records are stored")
    return f"{result[0]}, and {stored_count} records are stored"


run_case(check_send_completes)
