#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer sends 2,000 records to one partition, and the response is lost. During its backoff, the voter flushes its request ID index and restarts.
An overlapping `send` of one record then takes their first sequence. The case ends the first backoff when that `send` has a result.
Expected: no record is stored twice.
With CONTROL=1, the index is not flushed."""
import subprocess

from harness import IS_CONTROL, expect, require, run_case, wait_until
from lib_flushed_index import create_single_voter_cluster, flush_index, restart_voter
from lib_kafka import KafkaProxy, create_topic, read_lines, read_topic, start_node_script

PRODUCER = """
const BACKOFF_MS = 777_000, setRealTimeout = setTimeout
let endFirstBackoff
global.setTimeout = (callback, delay, ...rest) => delay !== BACKOFF_MS ? setRealTimeout(callback, delay, ...rest)
  : endFirstBackoff ? setRealTimeout(callback, 200) : console.log('backoff', !!(endFirstBackoff = callback))
const { Kafka, logLevel } = require('kafkajs')
const retry = { initialRetryTime: BACKOFF_MS, maxRetryTime: BACKOFF_MS, factor: 0 }
const producer = new Kafka({ brokers: [process.argv[2]], connectionTimeout: 60_000, logLevel: logLevel.NOTHING }).producer({ idempotent: true, retry })
const sendRecords = length => producer.send({ topic: 'scans', messages: Array.from({ length }, (_, index) => ({ value: `${length}-${index}` })) })
producer.connect()
  .then(() => Promise.allSettled([sendRecords(2000), new Promise(resolve => process.stdin.once('data', resolve)).then(() => sendRecords(1)).finally(() => endFirstBackoff())]))
  .then(results => console.log('done', results.map(result => result.status).join()))
"""


def check_no_record_is_repeated():
    cluster = create_single_voter_cluster()
    proxy = KafkaProxy(cluster.gateways[0])
    create_topic(cluster.start_until_ready(), "scans", 1)
    proxy.responses_to_drop = 1
    producer = start_node_script("producer", PRODUCER, proxy.kafka_address, stdin=subprocess.PIPE, text=True, bufsize=1)
    wait_until(lambda: read_lines("producer.log", "backoff"), "the producer's backoff")
    require(proxy.dropped_count == 1 and len(read_topic(cluster, "scans")) == 2000, "the first send is not stored")
    if not IS_CONTROL:
        flush_index(cluster)
    restart_voter(cluster)
    print(file=producer.stdin)
    results = wait_until(lambda: read_lines("producer.log", "done"), "both sends")
    stored = read_topic(cluster, "scans")
    expect(len(stored) == len(set(stored)), f"the sends were {results}, and {len(stored) - len(set(stored))} records are stored twice")
    return f"{len(stored)} records are stored once"


run_case(check_no_record_is_repeated)
