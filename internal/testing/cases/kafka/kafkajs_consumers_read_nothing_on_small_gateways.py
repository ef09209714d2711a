#!/usr/bin/env -S python3 -B
"""Steps: a cluster has two gateways of 128 MiB and a follower. 64 kafkajs consumers with default settings, each in its own group, start to read
a topic of 24 partitions and 100 MB from its beginning. There is no fault.
Expected: every process receives records within 60 s. With CONTROL=1 the gateways have no memory limit."""
import os
import time

from harness import IS_CONTROL, expect, poll_until, run_case, run_required
from lib_kafka import create_cluster, create_topic, read_lines, start_node_script

PROCESS_NAMES = "stuvwxyz"[:int(os.environ.get("PROCESS_COUNT", 8))]
CONSUMERS = """
const { Kafka, logLevel } = require('kafkajs')
for (const suffix of 'abcdefgh') {
  const name = `${process.argv[3]}-${suffix}`
  const consumer = new Kafka({ brokers: process.argv[2].split(','), clientId: name, logLevel: logLevel.ERROR }).consumer({ groupId: name })
  consumer.connect().then(() => consumer.subscribe({ topics: ['scans'], fromBeginning: true }))
    .then(() => consumer.run({ eachBatch: async ({ batch }) => console.log('batch', batch.messages.length) }))
}
"""


def count_records():
    return [sum(map(int, read_lines(f"{name}.log", "batch"))) for name in PROCESS_NAMES]


def check_consumers_read():
    cluster = create_cluster(gateway_count=2, follower_count=int(os.environ.get("FOLLOWER_COUNT", 1)))
    for gateway in cluster.gateways:
        gateway.flags += [] if IS_CONTROL else ["--memory-limit", "128MiB"]
    cluster.start_until_ready()
    create_topic(cluster, "scans", 24)
    brokers = ",".join(gateway.kafka_address for gateway in cluster.gateways)
    run_required("bin/large_produce", "-brokers", brokers, "-records", 100000)
    for name in PROCESS_NAMES:
        start_node_script(name, CONSUMERS, brokers, name)
    start_time = time.monotonic()
    has_read = poll_until(lambda: all(count_records()), int(os.environ.get("WAIT_SECONDS", 60)))
    summary = f"after {time.monotonic() - start_time:.0f} s, the processes have received {count_records()} records"
    expect(has_read, summary)
    return summary


run_case(check_consumers_read, go_programs=["large_produce"])
