#!/usr/bin/env -S python3 -B
"""Steps: a cluster with 10 records is restored from its archive, and gets 10 more. A new librdkafka consumer (tested: 2.3 and 2.14) then starts at the earliest offset, with the
new cluster ID in its `client.id`, and `--allow-unpinned-reads` is set.
Metadata gives it the leader epoch -1, for which librdkafka sends 0 in each Fetch. Only a cluster that was never
restored has the epoch 0, so each Fetch gets FENCED_LEADER_EPOCH, which librdkafka retries without end and without reporting an error.
CONFLUENT_PYTHON names an interpreter that has confluent-kafka 2.3 or later; the default is python3.
Expected: the consumer reads all 20 records.
With CONTROL=1, the cluster is restarted instead of restored."""
import os
import shutil

from harness import IS_CONTROL, create_archive_flags, expect, poll_until, require, run_case, start_process, stop_members, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, read_lines

CONSUMER = """
import sys
from confluent_kafka import Consumer
consumer = Consumer({"bootstrap.servers": sys.argv[1], "client.id": f"billing-{sys.argv[2]}", "group.id": "billing", "auto.offset.reset": "earliest"})
consumer.subscribe(["payments"], on_assign=lambda *_: print("assigned", flush=True))
while True:
    if (message := consumer.poll(1)) is not None:
        print(f"error {message.error()}" if message.error() else f"record {message.value()}", flush=True)
"""


def check_consumer_reads_all_records():
    cluster = create_cluster(gateway_count=2, follower_count=1, voter_flags=create_archive_flags()).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", ["old"] * 10)
    cluster.wait_until_archived(10)
    stop_members(cluster.members)
    if not IS_CONTROL:
        shutil.rmtree(cluster.followers[0].data_directory)
        require(not (error := cluster.restore_voters()), error)
    for member in cluster.gateways + cluster.followers:
        member.flags += ["--allow-unpinned-reads"]
    cluster.start_until_ready()
    append_lines(cluster, "payments", ["new"] * 10)

    start_process("consumer.log", os.environ.get("CONFLUENT_PYTHON") or "python3", "-c", CONSUMER, cluster.gateways[0].kafka_address,
                  cluster.find_leader().get_status()["cluster_id"])
    wait_until(lambda: read_lines("consumer.log", "assigned"), "the consumer's assignment")
    is_complete = poll_until(lambda: len(read_lines("consumer.log", "record")) == 20, 20)
    fetch_counts = [line for member in cluster.gateways + cluster.followers for line in member.send_request("/metrics")[1].decode().splitlines() if 'api="Fetch"' in line]
    expect(is_complete, f"the consumer read {len(read_lines('consumer.log', 'record'))} of 20 records in 20 s, with the errors {read_lines('consumer.log', 'error')}; {fetch_counts}")
    return "the consumer read all 20 records"


run_case(check_consumer_reads_all_records)
