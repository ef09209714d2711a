#!/usr/bin/env -S python3 -B
"""Steps: the filters of a voter's request ID index exceed --index-memory, and its IDs have many prefixes. Each read of the index takes 150 ms.
One idempotent kafkajs producer sends its first 25 records.
Expected: the send is acknowledged, as a native append is. With CONTROL=1 each read takes 10 ms."""
import json
import time
import uuid
from pathlib import Path

from harness import IS_CONTROL, expect, poll_until, require, run_case, start_process, wait_until
from lib_flushed_index import create_single_voter_cluster, restart_voter
from lib_kafka import create_topic, read_lines, start_node_script

# Argument: BROKER.
PRODUCER = """
const { Kafka, logLevel } = require('kafkajs')
const producer = new Kafka({ brokers: [process.argv[2]], logLevel: logLevel.NOTHING }).producer({ idempotent: true })
const messages = Array.from({ length: 25 }, (_, index) => ({ value: `${index}` }))
producer.connect().then(() => producer.send({ topic: 'payments', messages })).then(() => 'acknowledged', error => error.message).then(result => console.log('result', result))
"""


def check_first_send():
    cluster = create_single_voter_cluster()
    voter, gateway = cluster.voters[0], cluster.gateways[0]
    voter.flags += ["--index-memory", "1MiB"]
    cluster.start_until_ready()
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    create_topic(cluster, "payments", 1)
    for upload in range(40):
        lines = (json.dumps({"request_id": f"parcel-{upload}-{index}/scan-100000", "events": [{"data_text": "x"}]}) for index in range(40_000))
        require(voter.send_request("/v1/appends", "\n".join(lines).encode())[0] == 200, "an upload failed")
    time.sleep(6)  # Lets the merges end.
    restart_voter(cluster)
    paths = [argument for path in (voter.data_directory / "index").glob("*.run") for argument in ("-P", path)]
    start_process("strace.log", "strace", "-f", "-qq", "-p", voter.process.pid, *paths, "-e", "trace=pread64,preadv2",
                  "-e", f"inject=pread64,preadv2:delay_exit={10 if IS_CONTROL else 150}ms")
    wait_until(lambda: gateway.try_append(5, str(uuid.uuid4())) and "DELAYED" in Path("strace.log").read_text(), "a native append with a delayed read")
    start_node_script("producer", PRODUCER, gateway.kafka_address)
    results = poll_until(lambda: read_lines("producer.log", "result"), 20)
    refusals = [line.partition("api=")[2] for line in gateway.log_path.read_text().splitlines() if "refused a Kafka request" in line]
    expect(results == ["acknowledged"], f"after 20 s the send has the results {results}; the gateway logged {refusals[:1]}")
    return f"the send was acknowledged; the gateway logged {refusals[:1]}"


run_case(check_first_send)
