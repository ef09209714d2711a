#!/usr/bin/env -S python3 -B
"""Steps: a gateway is cut off from all other members, and a topic is then created. A kafkajs producer has that gateway as its first bootstrap server,
and a healthy one as its second. The first answers LEADER_NOT_AVAILABLE for the topic, and kafkajs takes no brokers from a response with an error.
Expected: the producer stores its record.
With CONTROL=1, the healthy gateway is the first bootstrap server."""
from harness import IS_CONTROL, drop_packets, expect, poll_until, run_case, wait_until
from lib_kafka import create_cluster, create_topic, read_lines, start_node_script

PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const producer = new Kafka({ brokers: process.argv.slice(2), logLevel: logLevel.NOTHING }).producer()
producer.connect().then(() => producer.send({ topic: 'payments', messages: [{ value: 'payment-0' }] }))
  .then(() => console.log('result success'), error => console.log('result', error.message))
"""


def check_record_is_sent():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    healthy, isolated = cluster.gateways
    drop_packets(*(f"ip saddr {source.ip} ip daddr {target.ip}" for member in cluster.members if member is not isolated
                   for source, target in ((isolated, member), (member, isolated))))
    wait_until(lambda: not isolated.is_ready(), "the gateway to lose its quorum")
    create_topic(cluster, "payments", 1)
    start_node_script("producer", PRODUCER, *(seed.kafka_address for seed in ((healthy, isolated) if IS_CONTROL else (isolated, healthy))))
    poll_until(lambda: read_lines("producer.log", "result"), 40)
    results = read_lines("producer.log", "result")
    expect(results == ["success"], f"the results of the send within 40 s are {results}")
    return "the send succeeded"


run_case(check_record_is_sent)
