#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer sends 2,000 records to one partition, and the response is lost. An overlapping `send` of one record takes
their first sequence. The stored batch ends beyond the 1,024 sequences that the gateway looks up, so it accepts that batch and then the renumbered retry.
Expected: no record is stored twice. A Kafka broker refuses the overlapping batch.
With CONTROL=1, the first `send` has 1,000 records."""
from harness import IS_CONTROL, expect, require, run_case, wait_until
from lib_kafka import KafkaProxy, create_cluster, create_topic, read_lines, read_topic, start_node_script

PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const producer = new Kafka({ brokers: [process.argv[2]], logLevel: logLevel.NOTHING }).producer({ idempotent: true, retry: { initialRetryTime: 3000 } })
const sendRecords = length => producer.send({ topic: 'scans', messages: Array.from({ length }, (_, index) => ({ value: `${length}-${index}` })) })
producer.connect()
  .then(() => Promise.allSettled([sendRecords(Number(process.argv[3])), new Promise(resolve => setTimeout(resolve, 1500)).then(() => sendRecords(1))]))
  .then(() => console.log('done'))
"""


def check_no_record_is_repeated():
    cluster = create_cluster(gateway_count=1)
    proxy = KafkaProxy(cluster.gateways[0])
    create_topic(cluster.start_until_ready(), "scans", 1)
    proxy.responses_to_drop = 1
    start_node_script("producer", PRODUCER, proxy.kafka_address, 1000 if IS_CONTROL else 2000)
    wait_until(lambda: read_lines("producer.log", "done"), "both sends")
    require(proxy.dropped_count == 1, "the proxy dropped no response")
    stored = read_topic(cluster, "scans")
    expect(len(stored) == len(set(stored)), f"{len(stored) - len(set(stored))} records are stored twice")
    return f"{len(stored)} records are stored once"


run_case(check_no_record_is_repeated)
