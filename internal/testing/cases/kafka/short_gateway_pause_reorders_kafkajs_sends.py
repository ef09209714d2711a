#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer with `maxInFlightRequests: 1` calls `send` for one partition 20 times a second, without awaiting each call.
Its gateway is paused for 900 ms. No request times out, and no connection breaks.
Expected, as in v0.4.0: every record is acknowledged, and stored once and in order. With CONTROL=1 the pause lasts 300 ms."""
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, expect, require, run_case, signal_members, wait_until
from lib_kafka import create_cluster, create_topic, read_lines, read_topic, start_node_script

PAUSE_SECONDS = 0.3 if IS_CONTROL else 0.9
# Arguments: BROKER. It runs until the file "stop" exists.
PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const producer = new Kafka({ brokers: [process.argv[2]], logLevel: logLevel.NOTHING }).producer({ idempotent: true, maxInFlightRequests: 1 })
async function main() {
  await producer.connect()
  const sendValue = value => producer.send({ topic: 'scans', messages: [{ key: 'parcel', value }] })
    .then(() => console.log('acknowledged', value), error => console.log('failed', value, error.message))
  const results = [await sendValue('0')]
  while (!require('fs').existsSync('stop')) {
    results.push(sendValue(`${results.length}`))
    await new Promise(resolve => setTimeout(resolve, 50))
  }
  await Promise.all(results)
  await producer.disconnect()
}
main()
"""


def check_order():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "scans", 1)
    producer = start_node_script("producer", PRODUCER, cluster.gateways[0].kafka_address)

    def wait_for_progress():
        expected_count = len(read_lines("producer.log", "acknowledged")) + 60
        wait_until(lambda: len(read_lines("producer.log", "acknowledged")) >= expected_count, "further acknowledgements")
    wait_for_progress()
    signal_members(cluster.gateways, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    signal_members(cluster.gateways, signal.SIGCONT)
    wait_for_progress()
    Path("stop").touch()
    require(producer.wait(120) == 0, "the producer failed")
    stored, failures = list(map(int, read_topic(cluster, "scans"))), read_lines("producer.log", "failed")
    late = [value for index, value in enumerate(stored) if value < max(stored[:index + 1])]
    expect(not failures and stored == list(range(len(stored))), f"{len(failures)} sends failed, and {len(late)} of {len(stored)} records are stored behind later ones: {late[:8]}")
    return f"{len(stored)} records are stored once and in order"


run_case(check_order)
