#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer with request IDs sends a record to a paused gateway, and reports it as failed. The application sends it again
until it is acknowledged, and then sends another. In the variant give-up it continues without the failed record. The gateway resumes.
Expected: the log has each acknowledged record once and in order, and no failed one behind them."""
import signal
import subprocess
import time

from harness import VARIANT, expect, run_case, signal_members, wait_until
from lib_kafka import create_cluster, create_topic, find_client_id, read_lines, read_topic, start_node_script

VARIANTS = ("resend", "give-up")
GIVES_UP = VARIANT == "give-up"

# Arguments: BROKERS CLIENT_ID. Each line of the input is the value and the request ID of one record.
PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const [brokers, clientId] = process.argv.slice(2)
const producer = new Kafka({ brokers: brokers.split(','), clientId, requestTimeout: 2000, logLevel: logLevel.NOTHING })
  .producer({ idempotent: true, metadataMaxAge: 500, retry: { retries: 1 } })
require('readline').createInterface({ input: process.stdin }).on('line', value => producer.connect()
  .then(() => producer.send({ topic: 'scans', messages: [{ value, headers: { 'quorlog-request-id': value } }] }))
  .then(() => console.log('result acknowledged'), () => console.log('result failed')))
"""


def send_record(producer, number):
    """Return whether the record was acknowledged."""
    result_count = len(read_lines("producer.log", "result"))
    print(number, file=producer.stdin)
    return wait_until(lambda: read_lines("producer.log", "result")[result_count:], f"the result of record {number}") == ["acknowledged"]


def check_order():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    paused = cluster.gateways[0]
    create_topic(cluster, "scans", 1)
    brokers = ",".join(gateway.kafka_address for gateway in reversed(cluster.gateways))
    producer = start_node_script("producer", PRODUCER, brokers, find_client_id(paused), stdin=subprocess.PIPE, text=True, bufsize=1)
    wait_until(lambda: send_record(producer, 0), "the acknowledgement of record 0", 120)
    signal_members([paused], signal.SIGSTOP)
    is_acknowledged = send_record(producer, 1)
    for number in (2,) if is_acknowledged or GIVES_UP else (1, 2):
        wait_until(lambda: send_record(producer, number), f"the acknowledgement of record {number}", 120)
    signal_members([paused], signal.SIGCONT)
    wait_until(paused.is_ready, "the gateway to be ready")
    time.sleep(3)  # A late record has no response for which the case could wait.
    stored = read_topic(cluster, "scans")
    expect(stored == ["0", "1", "2"] or GIVES_UP and stored == ["0", "2"], f"the log has the records {stored}")
    return f"record 1 {'was acknowledged' if is_acknowledged else 'failed'} at first, and the log has the records {stored}"


run_case(check_order)
