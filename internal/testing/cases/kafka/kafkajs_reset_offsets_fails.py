#!/usr/bin/env -S python3 -B
"""Steps: a kafkajs group reads 10 records and stops. `admin.resetOffsets({ earliest: true })` rewinds it, and the group runs again.
kafkajs implements that call, `consumer.seek` to -1 or -2, and its recovery from OFFSET_OUT_OF_RANGE by committing the offset -1 or -2.
Expected: the call returns, and the group reads the 10 records again. Only a commit beyond the log gets OFFSET_OUT_OF_RANGE.
With CONTROL=1, the group is rewound with `admin.setOffsets` to offset 0."""
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, run_case, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, read_lines, start_node_script

CLIENT = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, method] = process.argv.slice(2)
const kafka = new Kafka({ brokers: [broker], logLevel: logLevel.ERROR })
const sleep = milliseconds => new Promise(resolve => setTimeout(resolve, milliseconds))

async function consumeRecords(label) {
  const consumer = kafka.consumer({ groupId: 'billing', maxWaitTimeInMs: 200 })
  await consumer.subscribe({ topic: 'payments', fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => console.log(label, message.value.toString()) })
  await sleep(3000)
  await consumer.disconnect()
}

async function main() {
  await consumeRecords('first')
  const admin = kafka.admin()
  await admin.connect()
  setInterval(() => {}, 1000)
  console.log('rewinding')
  const target = { groupId: 'billing', topic: 'payments' }
  await (method === 'reset' ? admin.resetOffsets({ ...target, earliest: true }) : admin.setOffsets({ ...target, partitions: [{ partition: 0, offset: '0' }] }))
  console.log('returned')
  await consumeRecords('second')
  console.log('done')
}
main().catch(error => console.log('done', error))
"""


def check_group_is_rewound():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", (f"payment-{index}" for index in range(10)))
    start_node_script("client", CLIENT, cluster.gateways[0].kafka_address, "set" if IS_CONTROL else "reset")
    wait_until(lambda: len(read_lines("client.log", "first")) == 10 and read_lines("client.log", "rewinding"), "the group to read 10 records")
    poll_until(lambda: read_lines("client.log", "done"), 45)
    errors = [line[:200] for line in Path("client.log").read_text().splitlines() if '"ERROR"' in line]
    expect(read_lines("client.log", "returned"), f"the call neither returned nor failed within 45 s; kafkajs logged {errors[:1]}")
    record_count = len(read_lines("client.log", "second"))
    expect(record_count == 10, f"the call returned, but the group read {record_count} of 10 records again; kafkajs logged {errors[:1]}")
    return "the group read all 10 records again"


run_case(check_group_is_rewound)
