#!/usr/bin/env -S python3 -B
"""Steps: with no fault, the kafkajs group `billing` reads partition 0 of a topic while partition 1 is empty, and stops. Partition 1 then gets 10 records.
The group is renamed: `admin.fetchOffsets` of `billing` is passed to `admin.setOffsets` of `billing-2`. It has -1, which means no offset, for partition 1.
`billing-2` then consumes with `fromBeginning: true`.
Expected: as with Kafka, `billing-2` has no offset for partition 1, and reads its 10 records.
With CONTROL=1, the entry with -1 is not passed to `setOffsets`."""
from harness import IS_CONTROL, expect, require, run_case, wait_until
from lib_kafka import create_cluster, create_topic, read_lines, start_node_script

CLIENT = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, mode] = process.argv.slice(2), topic = 'payments'
const kafka = new Kafka({ brokers: [broker], logLevel: logLevel.ERROR })
const sleep = milliseconds => new Promise(resolve => setTimeout(resolve, milliseconds))

async function consumeRecords(groupId) {
  const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 200 })
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => console.log(`${groupId}:`, message.value.toString()) })
  await sleep(4000)
  await consumer.disconnect()
}

async function main() {
  const producer = kafka.producer(), admin = kafka.admin()
  await Promise.all([producer.connect(), admin.connect()])
  const sendRecords = partition => producer.send({ topic, messages: [...Array(10).keys()].map(index => ({ partition, value: `payment-${partition}-${index}` })) })
  await sendRecords(0)
  await consumeRecords('billing')
  await sendRecords(1)
  const [{ partitions }] = await admin.fetchOffsets({ groupId: 'billing', topics: [topic] })
  console.log('offsets', JSON.stringify(partitions))
  await admin.setOffsets({ groupId: 'billing-2', topic, partitions: partitions.filter(({ offset }) => mode === 'all' || offset !== '-1') })
  await consumeRecords('billing-2')
}
main().then(() => console.log('done success'), error => console.log('done', error.message))
"""


def check_group_reads_all_records():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    create_topic(cluster, "payments", 2)
    start_node_script("client", CLIENT, cluster.gateways[0].kafka_address, "committed" if IS_CONTROL else "all")
    result = wait_until(lambda: read_lines("client.log", "done"), "the client to finish")
    require(result == ["success"] and len(read_lines("client.log", "billing:")) == 10, f"the client ended with {result}")
    record_count = len([value for value in read_lines("client.log", "billing-2:") if value.startswith("payment-1-")])
    expect(record_count == 10, f"after setOffsets of {read_lines('client.log', 'offsets')}, the group read {record_count} of the 10 records of partition 1")
    return "the group read all records of partition 1"


run_case(check_group_reads_all_records)
