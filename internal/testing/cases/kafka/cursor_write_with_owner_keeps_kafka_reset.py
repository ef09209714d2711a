#!/usr/bin/env -S python3 -B
"""Steps: a Kafka group with an owner commits offset 1 and then -1. To undo that, an admin sends PUT {"next_offset":1,"owner":"billing"}, which succeeds.
Expected: Kafka clients find the committed offset 1.
With CONTROL=1, the PUT has no owner."""
import json
import time

from harness import IS_CONTROL, QUORLOG, expect, require, run_case, run_required
from lib_guards import ADMIN_DIRECTORY, SecureCluster, send_http
from lib_kafka import KAFKA_PYTHON

CLIENT = """
import sys
from kafka import KafkaConsumer, OffsetAndMetadata, TopicPartition
broker, ca_path, token, *offsets = sys.argv[1:]
consumer = KafkaConsumer(bootstrap_servers=broker, group_id="invoices", enable_auto_commit=False, security_protocol="SASL_SSL", sasl_mechanism="PLAIN",
                         ssl_cafile=ca_path, sasl_plain_username="unused", sasl_plain_password=token)
for offset in offsets:
    consumer.commit({TopicPartition("payments", 0): OffsetAndMetadata(int(offset), "", -1)})
print(consumer.committed(TopicPartition("payments", 0)))
"""


def check_write_sets_offset():
    cluster = SecureCluster(1, 0).start_until_ready()
    token, flags = cluster.create_token("billing", "--scope", "read"), ["--servers", cluster.servers, "--credentials", ADMIN_DIRECTORY]
    run_required(QUORLOG, "topics", "create", "payments", "--partitions", 1, *flags)
    run_required(QUORLOG, "append", "--topic", "payments", *flags, input="a\nb\nc\n")
    time.sleep(2)
    command = [KAFKA_PYTHON, "-c", CLIENT, cluster.gateways[0].kafka_address, f"{ADMIN_DIRECTORY}/ca.pem", token]
    run_required(*command, 1, -1)
    body = json.dumps({"next_offset": 1} | ({} if IS_CONTROL else {"owner": "billing"}))
    require(send_http(cluster.voters[0], cluster.admin_token, "PUT", "/v1/cursors/invoices@payments:0?if_version=any", body)[0] == 200, "the PUT failed")
    committed = run_required(*command).strip()
    expect(committed == "1", f"the committed offset is {committed}, expected 1; the CLI lists {run_required(QUORLOG, 'cursors', *flags)}")
    return "the committed offset is 1"


run_case(check_write_sets_offset)
