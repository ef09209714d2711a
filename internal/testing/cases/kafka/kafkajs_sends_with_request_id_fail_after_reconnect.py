#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer awaits each `send` of one record with `quorlog-request-id` and without a key, to a topic with the
default 12 partitions. Its gateway is restarted once. The new process refuses each partition's first batch with NOT_ENOUGH_REPLICAS, and
kafkajs sends each of its 5 retries to the next partition, with a backoff that doubles.
Expected: the retry of the refused batch is accepted, so no `send` fails with NOT_ENOUGH_REPLICAS in a healthy cluster.
With CONTROL=1, the records have keys."""
import signal
import time

from harness import IS_CONTROL, expect, poll_until, run_case, stop_members, wait_until
from lib_kafka import create_cluster, create_topic, find_client_id, read_lines, start_node_script

PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, clientId, keyMode] = process.argv.slice(2)
const producer = new Kafka({ brokers: [broker], clientId, logLevel: logLevel.ERROR }).producer({ idempotent: true })

async function main() {
  await producer.connect()
  for (let index = 0; ; index++) {
    const value = `payment-${index}`
    await producer.send({ topic: 'payments', messages: [{ key: keyMode === 'keyed' ? value : null, value, headers: { 'quorlog-request-id': value } }] })
      .then(() => console.log('acknowledged', value), error => console.log('failed', value, error.message))
    await new Promise(resolve => setTimeout(resolve, 20))
  }
}
main()
"""


def count_acknowledged():
    return len(read_lines("producer.log", "acknowledged"))


def check_producer_continues():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    gateway = cluster.gateways[0]
    create_topic(cluster, "payments", 12)
    time.sleep(2)
    start_node_script("producer", PRODUCER, cluster.gateways[1].kafka_address, find_client_id(gateway), "keyed" if IS_CONTROL else "keyless")
    wait_until(lambda: count_acknowledged() >= 100, "100 acknowledgements")
    stop_members([gateway], signal.SIGTERM)
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    start_time, start_count = time.monotonic(), count_acknowledged()
    has_continued = poll_until(lambda: count_acknowledged() > start_count + 30, 60)
    duration_seconds = time.monotonic() - start_time
    failures = [line for line in read_lines("producer.log", "failed") if "in-sync replicas" in line]
    expect(has_continued and not failures, f"{len(failures)} sends failed with NOT_ENOUGH_REPLICAS, and 30 sends took {duration_seconds:.0f} s")
    return f"no send failed, and 30 sends took {duration_seconds:.0f} s"


run_case(check_producer_continues)
