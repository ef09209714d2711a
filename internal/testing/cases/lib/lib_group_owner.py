"""Resets the offsets of a Kafka group that has an owner, with kafkajs."""
import ssl
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, require, run_required, wait_until
from lib_kafka import read_lines, start_node_script

CLIENT = """
const { Kafka, logLevel } = require('kafkajs'), fs = require('fs')
const [broker, method] = process.argv.slice(2), target = { groupId: 'invoices', topic: 'payments' }

async function runAsToken(tokenPath, action, timeoutMillis = 30000) {
  const sasl = { mechanism: 'plain', username: 'unused', password: fs.readFileSync(tokenPath, 'utf8').trim() }
  const admin = new Kafka({ brokers: [broker], logLevel: logLevel.ERROR, sasl, ssl: { ca: [fs.readFileSync('credentials/admin/ca.pem')] } }).admin()
  await admin.connect()
  const timeout = new Promise(resolve => setTimeout(resolve, timeoutMillis, 'timeout'))
  console.log('result', await Promise.race([action(admin).then(() => 'success', error => error.message), timeout]))
}
const setOffset = offset => admin => admin.setOffsets({ ...target, partitions: [{ partition: 0, offset }] })

async function main() {
  await runAsToken('billing', setOffset('1'))
  await runAsToken('credentials/admin/token', method === 'reset' ? admin => admin.resetOffsets(target) : setOffset('3'))
  // kafkajs never returns from a refused call.
  await runAsToken('analytics', setOffset('2'), 8000)
  await runAsToken('billing', admin => admin.fetchOffsets({ groupId: target.groupId, topics: [target.topic] })
    .then(([topic]) => console.log('offset', topic.partitions[0].offset)))
}
main().then(() => console.log('done'), error => console.log('done', error))
"""


def reset_owned_group():
    """Returns the results of the calls of billing, the admin, analytics and billing again, and the output of `cursors list`."""
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    run_required(QUORLOG, "init", "--dir", "credentials", "--voters", ",".join(f"{voter.name}={voter.ip}" for voter in cluster.voters),
                 "--gateways", f"{gateway.name}={gateway.ip}")
    for member in cluster.members:
        member.flags = ["--credentials", f"credentials/members/{member.name}"]
        member.tls_context = ssl.create_default_context(cafile="credentials/admin/ca.pem")
    cluster.start_until_ready()

    def run_admin(*arguments, input=""):
        return run_required(QUORLOG, *arguments, "--servers", cluster.servers, "--credentials", "credentials/admin", input=input)

    run_admin("topics", "create", "payments", "--partitions", 1)
    run_admin("append", "--topic", "payments", input="a\nb\nc\n")
    time.sleep(2)
    for name in ("billing", "analytics"):
        Path(name).write_text(run_admin("token", "create", "--name", name, "--scope", "read"))
    start_node_script("client", CLIENT, gateway.kafka_address, "set" if IS_CONTROL else "reset")
    wait_until(lambda: read_lines("client.log", "done"), "the client to finish")
    results, cursors = read_lines("client.log", "result"), run_admin("cursors", "list")
    require(len(results) == 4 and results[0] == "success", f"the results are {results}")
    return results, cursors
