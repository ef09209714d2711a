#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer has stored a record. Its gateway is paused while two `send` calls overlap, with 1 and 2 records. The first call's
connection fails, and kafkajs takes its sequence back. Another gateway stores the second call's batch under that sequence, and then the first call's retry.
The paused gateway resumes, and stores the first attempt too, although a stored batch has its sequence.
Expected: no record is stored twice. A Kafka broker refuses the overlapping batch.
With CONTROL=1, each `send` is awaited."""
import signal
import subprocess
import time
from collections import Counter

from harness import IS_CONTROL, expect, run_case, signal_members, wait_until
from lib_kafka import create_cluster, create_topic, find_client_id, find_partition_leader, read_lines, read_topic, start_node_script

PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const [healthy, paused, clientId, mode] = process.argv.slice(2), pausedSockets = []
function socketFactory({ host, port, onConnect }) {
  const socket = require('net').connect({ host, port }, onConnect)
  if (`${host}:${port}` === paused) pausedSockets.push(socket)
  return socket
}
const waitForInput = () => new Promise(resolve => process.stdin.once('data', resolve))
const producer = new Kafka({ brokers: [healthy], clientId, socketFactory, logLevel: logLevel.ERROR })
  .producer({ idempotent: true, retry: { initialRetryTime: 8000, retries: 5 } })
const sendValues = (...values) => producer.send({ topic: 'payments', messages: values.map(value => ({ key: 'invoice-1', value })) })
  .then(() => values.forEach(value => console.log('acknowledged', value)), error => console.log('failed', values, error.message))

async function main() {
  await producer.connect()
  await sendValues('payment-0')
  await waitForInput()
  const first = sendValues('payment-1')
  console.log('sent')
  await waitForInput()
  pausedSockets.forEach(socket => socket.destroy(new Error('no response')))
  await (mode === 'awaited' ? first : new Promise(resolve => setTimeout(resolve, 2000)))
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
    client_id = find_client_id(paused)
    producer = start_node_script("producer", PRODUCER, healthy.kafka_address, paused.kafka_address, client_id,
                                 "awaited" if IS_CONTROL else "overlapping", stdin=subprocess.PIPE, bufsize=0)
    wait_until(lambda: read_lines("producer.log", "acknowledged"), "the first send")
    signal_members([paused], signal.SIGSTOP)
    producer.stdin.write(b"\n")
    wait_until(lambda: read_lines("producer.log", "sent"), "the second send")
    wait_until(lambda: find_partition_leader(healthy, client_id) == healthy.kafka_address, "the other gateway to lead")
    producer.stdin.write(b"\n")
    wait_until(lambda: read_lines("producer.log", "done"), "both sends")
    signal_members([paused], signal.SIGCONT)
    time.sleep(6)
    stored = read_topic(cluster, "payments")
    expect(max(Counter(stored).values()) == 1 and set(read_lines("producer.log", "acknowledged")) <= set(stored), f"the log has {stored}")
    return f"the log has {stored}"


run_case(check_records_are_stored_once)
