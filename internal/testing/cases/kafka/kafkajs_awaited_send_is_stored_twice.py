#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer awaits each `send` of one record without a key to a topic with 3 partitions.
A proxy resets the connection instead of delivering one Produce response. kafkajs partitions the retry anew, which no broker can tell from a new record.
Expected: with `quorlog-request-id`, each record is stored once, and the producer continues. A token that was created with --require-request-id
accepts such records, and refuses the others at once without storing one."""
import shutil
from collections import Counter

from harness import expect, require, run_case, stop_members, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_kafka import KafkaProxy, create_cluster, create_topic, read_lines, read_topic, start_node_script

# Arguments: BROKER HEADER_NAME [TOKEN CA_PATH]
PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const [broker, headerName, password, caPath] = process.argv.slice(2)
const security = password ? { sasl: { mechanism: 'plain', username: 'unused', password }, ssl: { ca: [require('fs').readFileSync(caPath)] } } : {}
const producer = new Kafka({ brokers: [broker], logLevel: logLevel.NOTHING, ...security }).producer({ idempotent: true })

async function main() {
  await producer.connect()
  for (let index = 0; index < 60; index++) {
    const value = `payment-${index}`
    await producer.send({ topic: 'payments', messages: [{ value, headers: { [headerName]: value } }] })
      .then(() => console.log('acknowledged', value), error => console.log('failed', error.type))
  }
  console.log('done')
}
main()
"""


def send_records(name, *arguments):
    """Return the errors of the 60 sends."""
    start_node_script(name, PRODUCER, *arguments)
    wait_until(lambda: read_lines(f"{name}.log", "done"), "60 sends")
    return read_lines(f"{name}.log", "failed")


def check_retry_is_stored_once():
    cluster = create_cluster(gateway_count=1)
    proxy = KafkaProxy(cluster.gateways[0])
    cluster.start_until_ready()
    create_topic(cluster, "payments", 3)
    proxy.responses_to_drop = 1
    failures = send_records("retrying", proxy.kafka_address, "quorlog-request-id")
    require(proxy.dropped_count == 1, "the proxy dropped no response")
    duplicates = [value for value, count in Counter(read_topic(cluster, "payments")).items() if count > 1]
    expect(not duplicates and not failures, f"stored twice: {duplicates}; {len(failures)} of 60 sends failed, the last with {failures[-1:]}")
    stop_members(cluster.members)
    shutil.rmtree(cluster.name)


def check_token_requires_request_ids():
    cluster = SecureCluster()
    cluster.start_until_ready()
    token = cluster.create_token("depot-7", "--scope", "append", "--require-request-id")
    for header_name, expected_failures, expected_count in (("trace-id", ["TOPIC_AUTHORIZATION_FAILED"] * 60, 0), ("quorlog-request-id", [], 60)):
        failures = send_records(header_name, cluster.gateways[0].kafka_address, header_name, token, f"{ADMIN_DIRECTORY}/ca.pem")
        stored_count = len(cluster.run_admin_command("read", "--topic", "payments").stdout.splitlines())
        expect(failures == expected_failures and stored_count == expected_count,
               f"with the header {header_name}, {stored_count} records are stored, and the errors are {Counter(failures)}")
    expect("requires request IDs" in cluster.gateways[0].log_path.read_text(), "the gateway's log does not explain the refusal")
    expect("require-request-id" in cluster.run_admin_command("token", "list").stdout, "`token list` omits the limit")


def check_records_are_stored_once():
    check_retry_is_stored_once()
    check_token_requires_request_ids()
    return "60 records with request IDs are stored once, and the token refuses records without one"


run_case(check_records_are_stored_once)
