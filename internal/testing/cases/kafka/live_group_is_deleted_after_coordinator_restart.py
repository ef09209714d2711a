#!/usr/bin/env -S python3 -B
"""Steps: a confluent-kafka consumer of the group `billing` commits 5 of 10 records, and then processes the next for 15 s, while its heartbeats continue. Meanwhile the
gateways are restarted one at a time, and a job deletes the groups that ListGroups calls Empty. This consumer could join
again only at its next poll. If DeleteGroups succeeded, it would then start at the latest offset, which is the default.
CONFLUENT_PYTHON names an interpreter that has confluent-kafka; the default is python3.
Expected: the group resumes from its committed offset, and reads all 10 records. Kafka answers NON_EMPTY_GROUP until the consumer's session ends.
With CONTROL=1, no gateway is restarted."""
import os
import signal
import time

from harness import IS_CONTROL, expect, poll_until, run_case, run_required, start_process, stop_members, wait_until
from lib_kafka import append_lines, create_cluster, create_topic, read_lines, run_cli

PYTHON = os.environ.get("CONFLUENT_PYTHON") or "python3"
CONSUMER = """
import sys, time
from confluent_kafka import Consumer
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": "billing", "enable.auto.commit": False})
consumer.subscribe(["payments"])
is_delayed = False
while True:
    if (message := consumer.poll(1)) is not None and not message.error():
        print("record", message.value().decode(), flush=True)
        consumer.commit(message, asynchronous=False)
        if message.value() == b"4" and not is_delayed:
            print("processing", flush=True)
            is_delayed = time.sleep(15) is None
"""
CLEANUP = """
import sys
from confluent_kafka import ConsumerGroupState
from confluent_kafka.admin import AdminClient
admin = AdminClient({"bootstrap.servers": sys.argv[1]})
for group in admin.list_consumer_groups(states={ConsumerGroupState.EMPTY}).result(10).valid:
    print(group.group_id, "is Empty, and its deletion gave", admin.delete_consumer_groups([group.group_id])[group.group_id].exception(10) or "no error")
"""


def check_group_resumes():
    cluster = create_cluster(gateway_count=2).start_until_ready()
    servers = ",".join(gateway.kafka_address for gateway in cluster.gateways)
    create_topic(cluster, "payments", 1)
    run_cli(cluster, "cursors", "set", "billing@payments:0", 0)
    append_lines(cluster, "payments", range(10))
    start_process("consumer.log", PYTHON, "-c", CONSUMER, servers)
    wait_until(lambda: read_lines("consumer.log", "processing"), "the consumer to commit 5 records")
    for gateway in [] if IS_CONTROL else cluster.gateways:
        stop_members([gateway], signal.SIGTERM)
        gateway.start_process()
        wait_until(gateway.is_ready, f"{gateway.name} to be ready")
    time.sleep(6)
    cleanup_output = run_required(PYTHON, "-c", CLEANUP, servers)
    poll_until(lambda: len(set(read_lines("consumer.log", "record"))) == 10, 25)
    append_lines(cluster, "payments", ["last"])
    wait_until(lambda: "last" in read_lines("consumer.log", "record"), "the consumer to read a new record")
    skipped = [value for value in map(str, range(10)) if value not in read_lines("consumer.log", "record")]
    expect(not skipped, f"the running group skipped the records {skipped}; {cleanup_output}")
    return "the group read all records"


run_case(check_group_resumes)
