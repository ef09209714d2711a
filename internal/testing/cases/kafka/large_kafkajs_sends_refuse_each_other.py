#!/usr/bin/env -S python3 -B
"""Steps: 12 idempotent kafkajs producers each make one `send` of 10 MB with request IDs to a gateway of 128 MiB. Their sockets are corked until all requests
are encoded, so that they overlap on any CPU. Each request fits the idle gateway, but the parts of several do not, and kafkajs repeats a whole request after one refused batch.
Expected: all sends succeed, and none is repeated. With CONTROL=1, the gateway has no memory limit."""
from harness import IS_CONTROL, expect, poll_until, run_case
from lib_kafka import create_cluster, create_topic, read_lines, start_node_script

PRODUCERS = """
const { Kafka, logLevel } = require('kafkajs')
const net = require('net')
const PRODUCER_COUNT = 12, corkedSockets = []
const socketFactory = ({ host, port, onConnect }) => {
  const socket = net.connect({ host, port }, onConnect), write = socket.write.bind(socket)
  socket.write = (data, ...rest) => {
    if (data.length > 1e6) {
      if (corkedSockets.length === PRODUCER_COUNT) {
        console.log('result a request is repeated')
      } else {
        socket.cork()
        if (corkedSockets.push(socket) === PRODUCER_COUNT) setImmediate(() => corkedSockets.forEach(corked => corked.uncork()))
      }
    }
    return write(data, ...rest)
  }
  return socket
}
const sendBacklog = async clientId => {
  const producer = new Kafka({ brokers: [process.argv[2]], clientId, socketFactory, connectionTimeout: 60000, requestTimeout: 60000, logLevel: logLevel.ERROR }).producer({ idempotent: true })
  await producer.connect()
  await producer.send({ topic: 'scans', messages: Array.from({ length: 1000 }, (_, index) => (
    { key: `parcel-${index}`, value: `${index}`.padEnd(10000, '.'), headers: { 'quorlog-request-id': `${clientId}/${index}` } })) })
}
Promise.all(Array.from({ length: PRODUCER_COUNT }, (_, index) => sendBacklog(`depot-${index}`)))
  .then(() => console.log('result success'), error => console.log('result', error.name, error.cause?.type ?? error.message))
"""


def check_sends_complete():
    cluster = create_cluster(gateway_count=1)
    cluster.gateways[0].flags += [] if IS_CONTROL else ["--memory-limit", "128MiB"]
    cluster.start_until_ready()
    create_topic(cluster, "scans", 12)
    start_node_script("producers", PRODUCERS, cluster.gateways[0].kafka_address)
    results = poll_until(lambda: read_lines("producers.log", "result"), 120)
    expect(results == ["success"], f"the sends have the results {results}")
    return "all sends succeed at the first attempt"


run_case(check_sends_complete)
