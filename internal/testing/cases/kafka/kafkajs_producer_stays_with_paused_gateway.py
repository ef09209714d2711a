#!/usr/bin/env -S python3 -B
"""Steps: the gateway of an idempotent kafkajs producer is paused, and the other gateway omits it from metadata. The producer has a request timeout of 2 s.
kafkajs loads no metadata after a timeout, and the paused gateway is the only member to which it sends, so the producer also has the documented `metadataMaxAge`.
Expected: its next record is acknowledged within 15 request timeouts. With CONTROL=1 the gateway is killed."""
import signal
import subprocess
import time

from harness import IS_CONTROL, expect, poll_until, run_case, signal_members, wait_until
from lib_kafka import create_cluster, create_topic, find_client_id, find_partition_leader, read_lines, start_node_script

TIMEOUT_SECONDS = 30
# Arguments: BROKERS CLIENT_ID.
PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const [brokers, clientId] = process.argv.slice(2)
const producer = new Kafka({ brokers: brokers.split(','), clientId, requestTimeout: 2000, logLevel: logLevel.NOTHING }).producer({ idempotent: true, metadataMaxAge: 2000 })
async function main() {
  const lines = require('readline').createInterface({ input: process.stdin })[Symbol.asyncIterator]()
  await producer.connect()
  for await (const value of lines) {
    for (let isStored = false; !isStored;) {
      isStored = await producer.send({ topic: 'payments', messages: [{ value, headers: { 'quorlog-request-id': value } }] }).then(() => true, error => console.log('failed', error.message))
    }
    console.log('acknowledged', value)
  }
}
main()
"""


def check_producer_moves():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    paused, other = cluster.gateways
    create_topic(cluster, "payments", 1)
    client_id = find_client_id(paused)
    producer = start_node_script("producer", PRODUCER, f"{other.kafka_address},{paused.kafka_address}", client_id, stdin=subprocess.PIPE, text=True, bufsize=1)
    print("first", file=producer.stdin)
    wait_until(lambda: read_lines("producer.log", "acknowledged first"), "the first record")
    signal_members([paused], signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    wait_until(lambda: find_partition_leader(other, client_id) == other.kafka_address, "metadata to name the other gateway")
    start_time = time.monotonic()
    print("second", file=producer.stdin)
    is_acknowledged = poll_until(lambda: read_lines("producer.log", "acknowledged second"), TIMEOUT_SECONDS)
    expect(is_acknowledged, f"the record was not acknowledged within {TIMEOUT_SECONDS} s; the failed sends are {read_lines('producer.log', 'failed')}")
    return f"the record was acknowledged after {time.monotonic() - start_time:.1f} s"


run_case(check_producer_moves)
