#!/usr/bin/env -S python3 -B
"""Steps: in a cluster of the previous release, whose records only a search finds, the topic `payments` gets 10 records, and another topic then
100,000 events of 2 KB. The cluster is upgraded. A client asks a gateway for the latest offset of
`payments`, and is killed after 0.3 s, while the gateway searches. The gateway keeps the result of the interrupted search for all clients. A kafka-python
consumer then reads `payments` until its position reaches `end_offsets`.
Expected: the latest offset is 10, after the partition's last record, and the consumer reaches it.
With CONTROL=1, the first client is not killed."""
import os
import signal
import time

from harness import IS_CONTROL, QUORLOG, expect, require, run_case, run_required, start_process, stop_members
from lib_kafka import KAFKA_PYTHON, append_lines, create_cluster, create_topic

PREVIOUS_RELEASE = "781a785"
CONSUMER = """
import sys, time
from kafka import KafkaConsumer, TopicPartition
consumer, partition = KafkaConsumer(bootstrap_servers=sys.argv[1], auto_offset_reset="earliest"), TopicPartition("payments", 0)
consumer.assign([partition])
end_offset, record_count, deadline = consumer.end_offsets([partition])[partition], 0, time.monotonic() + 30
while consumer.position(partition) < end_offset and time.monotonic() < deadline:
    record_count += len(consumer.poll(200).get(partition, []))
print(record_count, consumer.position(partition), end_offset)
"""


def check_consumer_reaches_latest_offset():
    cluster = create_cluster(gateway_count=1)
    for member in cluster.members:
        member.executable = f"bin/quorlog-{PREVIOUS_RELEASE}"
    cluster.start_until_ready()
    address = cluster.gateways[0].kafka_address
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", (f"payment-{index}" for index in range(10)))
    for _ in range(10):
        append_lines(cluster, "scans", (os.urandom(1000).hex() for _ in range(10000)))
    stop_members(cluster.members, signal.SIGTERM)
    for member in cluster.members:
        member.executable = QUORLOG
    cluster.start_until_ready()
    query = start_process("query.log", "kcat", "-b", address, "-Q", "-t", "payments:0:-1", "-m", "20")
    if not IS_CONTROL:
        time.sleep(0.3)
        require(query.poll() is None, "the search took less than 0.3 s")
        query.kill()
    query.wait(30)
    time.sleep(5)

    record_count, position, end_offset = map(int, run_required(KAFKA_PYTHON, "-c", CONSUMER, address).split())
    require(record_count == 10, f"the consumer read {record_count} of 10 records")
    expect(position >= end_offset, f"the latest offset is {end_offset}, expected 10; a consumer with all records stays at {position} for 30 s")
    return f"the consumer reached the latest offset, {end_offset}"


run_case(check_consumer_reaches_latest_offset, revisions=[PREVIOUS_RELEASE])
