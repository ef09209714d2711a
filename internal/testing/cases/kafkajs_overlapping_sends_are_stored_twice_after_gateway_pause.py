#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer has stored a record. Its gateway is paused while two `send` calls overlap, with 1 and 2 records. The first call
times out, and kafkajs takes its sequence back. Another gateway stores the second call's batch under that sequence, and then the first call's retry.
The paused gateway resumes, and stores the first attempt too, although a stored batch has its sequence.
Expected: no record is stored twice. A Kafka broker refuses the overlapping batch.
With CONTROL=1, each `send` is awaited."""
import signal
import subprocess
import time
from collections import Counter

from harness import IS_CONTROL, expect, run_case, signal_members, wait_until
from lib_kafka import create_cluster, create_topic, find_client_id, read_lines, read_topic, start_node_script

PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const [brokers, clientId, mode] = process.argv.slice(2)
const producer = new Kafka({ brokers: brokers.split(','), clientId, requestTimeout: 2000, logLevel: logLevel.ERROR })
  .producer({ idempotent: true, metadataMaxAge: 1000, retry: { initialRetryTime: 20000, retries: 5 } })
const sendValues = (...values) => producer.send({ topic: 'payments', messages: values.map(value => ({ key: 'invoice-1', value })) })
  .then(() => values.forEach(value => console.log('acknowledged', value)), error => console.log('failed', values, error.message))

async function main() {
  await producer.connect()
  await sendValues('payment-0')
  await new Promise(resolve => process.stdin.once('data', resolve))
  const first = sendValues('payment-1')
  await (mode === 'awaited' ? first : new Promise(resolve => setTimeout(resolve, 12000)))
  await Promise.all([first, sendValues('payment-2', 'payment-3')])
  console.log('done')
}
main()
"""


def check_records_are_stored_once():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    create_topic(cluster, "payments", 1)
    paused, healthy = cluster.gateways
    time.sleep(3)
    producer = start_node_script("producer", PRODUCER, f"{healthy.kafka_address},{paused.kafka_address}", find_client_id(paused),
                                 "awaited" if IS_CONTROL else "overlapping", stdin=subprocess.PIPE)
    wait_until(lambda: read_lines("producer.log", "acknowledged"), "the first send")
    signal_members([paused], signal.SIGSTOP)
    producer.stdin.write(b"\n")
    producer.stdin.flush()
    wait_until(lambda: read_lines("producer.log", "done"), "both sends", 80)
    signal_members([paused], signal.SIGCONT)
    time.sleep(6)
    stored = read_topic(cluster, "payments")
    expect(max(Counter(stored).values()) == 1 and set(read_lines("producer.log", "acknowledged")) <= set(stored), f"the log has {stored}")
    return f"the log has {stored}"


run_case(check_records_are_stored_once)
