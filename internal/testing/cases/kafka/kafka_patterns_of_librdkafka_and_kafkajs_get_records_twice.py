#!/usr/bin/env -S python3 -B
"""Steps: `payments` has 10 records. Consumers of confluent-kafka, kcat and kafkajs subscribe to the pattern `^.*`, which these libraries also apply to internal topics.
Others subscribe to `events` by its name, and list all topics while they read.
Expected: each consumer gets each record once, without an error or a second assignment, and `kcat -L` lists `events`.
With CONTROL=1, the pattern is `^pay.*`."""
import time

from harness import IS_CONTROL, expect, poll_until, run_case, run_required, start_process
from lib_group import CONFLUENT_PYTHON
from lib_kafka import append_lines, create_cluster, create_topic, read_lines, start_node_script

PATTERN = "^pay.*" if IS_CONTROL else "^.*"
VALUES = [f"payment-{index}" for index in range(10)]
CONFLUENT_CONSUMER = """
import sys
from confluent_kafka import Consumer
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": sys.argv[2], "auto.offset.reset": "earliest"})
consumer.subscribe([sys.argv[3]], on_assign=lambda *_: print("assigned", flush=True))
while True:
    if (message := consumer.poll(0.2)) is not None:
        print(f"error {message.error()}" if message.error() else f"record {message.value().decode()}", flush=True)
    consumer.list_topics()
"""
KAFKAJS_CONSUMER = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, groupId, topic] = process.argv.slice(2)
const kafka = new Kafka({ brokers: [broker], logLevel: logLevel.ERROR })
const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 200 }), admin = kafka.admin()
consumer.on(consumer.events.GROUP_JOIN, () => console.log('assigned'))
consumer.on(consumer.events.CRASH, event => console.log('error', event.payload.error.message))
async function main() {
  await consumer.subscribe({ topics: [topic.startsWith('^') ? new RegExp(topic) : topic], fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => { await admin.listTopics(); console.log('record', message.value.toString()) } })
}
main()
"""


def check_each_record_arrives_once():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", VALUES[:5])
    broker, names = cluster.gateways[0].kafka_address, []
    for kind, topic in (("pattern", PATTERN), ("name", "events")):
        names += [f"{library}-{kind}" for library in ("confluent", "kcat", "kafkajs")]
        start_process(f"confluent-{kind}.log", CONFLUENT_PYTHON, "-c", CONFLUENT_CONSUMER, broker, f"confluent-{kind}", topic)
        start_process(f"kcat-{kind}.log", "kcat", "-u", "-b", broker, "-X", "auto.offset.reset=earliest", "-f", "record %s\n", "-G", f"kcat-{kind}", topic)
        start_node_script(f"kafkajs-{kind}", KAFKAJS_CONSUMER, broker, f"kafkajs-{kind}", topic)

    def read_values():
        return {name: read_lines(f"{name}.log", "record") for name in names}
    poll_until(lambda: all(read_values().values()), 30)
    time.sleep(2)
    append_lines(cluster, "payments", VALUES[5:])
    poll_until(lambda: all(VALUES[-1] in values for values in read_values().values()), 30)
    time.sleep(2)
    wrong_counts = {name: len(values) for name, values in read_values().items() if values != VALUES}
    expect(not wrong_counts, f"for {len(VALUES)} appended records, consumers got {wrong_counts}")
    for name in names:
        errors, assignments = read_lines(f"{name}.log", "error"), read_lines(f"{name}.log", "assigned")
        expect(not errors and len(assignments) <= 1, f"{name} got {len(assignments)} assignments, and the errors {errors[:2]}")
    expect('topic "events"' in run_required("kcat", "-L", "-b", broker), "kcat -L does not list `events`")
    return f"each of {len(names)} consumers got each record once"


run_case(check_each_record_arrives_once)
