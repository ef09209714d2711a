#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer awaits one `send` of 16 MB without keys, over a link of 40 Mbit/s. The gateway has the recommended 128 MiB, so it stores
that request in parts. Once the first part is stored, the gateway is paused for 900 ms. No response is lost, no request times out, and no outcome is unknown.
Expected, as in v0.4.0: the send succeeds, and each record is stored once. With CONTROL=1 the pause lasts 300 ms."""
import collections
import signal
import time

from harness import IS_CONTROL, expect, require, run_case, signal_members, wait_until
from lib_kafka import create_cluster, create_topic, read_lines, read_topic, start_node_script
from lib_kafka_link import limit_kafka_bandwidth

RECORD_COUNT, PAUSE_SECONDS = 4001, 0.3 if IS_CONTROL else 0.9
# Arguments: BROKER RECORD_COUNT.
PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const producer = new Kafka({ brokers: [process.argv[2]], logLevel: logLevel.NOTHING }).producer({ idempotent: true })
const messages = Array.from({ length: +process.argv[3] }, (_, index) => ({ value: `${index}`.padEnd(4000, '.') }))
producer.connect().then(() => producer.send({ topic: 'scans', messages }))
  .then(() => console.log('result acknowledged'), error => console.log('result', error.type || error.message))
"""


def check_records_are_stored_once():
    limit_kafka_bandwidth()
    cluster = create_cluster(gateway_count=1)
    cluster.gateways[0].flags += ["--memory-limit", "128MiB"]
    cluster.start_until_ready()
    create_topic(cluster, "scans", 24)
    leader = cluster.find_leader()
    start_node_script("producer", PRODUCER, cluster.gateways[0].kafka_address, RECORD_COUNT)
    wait_until(lambda: leader.get_status().get("end_offset"), "the first part to be stored")
    signal_members(cluster.gateways, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    require(leader.get_status()["end_offset"] < RECORD_COUNT, "the whole request was stored before the pause")
    signal_members(cluster.gateways, signal.SIGCONT)
    result = wait_until(lambda: read_lines("producer.log", "result"), "the result of the send")[0]
    counts = collections.Counter(read_topic(cluster, "scans"))
    repeated_count = sum(count > 1 for count in counts.values())
    summary = f"the send got {result}; {len(counts)} of {RECORD_COUNT} records are stored, and {repeated_count} of them twice"
    expect(result == "acknowledged" and len(counts) == RECORD_COUNT and not repeated_count, summary)
    return summary


run_case(check_records_are_stored_once)
