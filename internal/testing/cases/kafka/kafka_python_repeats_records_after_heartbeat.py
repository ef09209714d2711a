#!/usr/bin/env -S python3 -B
"""Steps: a kafka-python consumer iterates over a topic, without any fault. Another thread polls its network client, as the heartbeat thread does, and completes
a Fetch after the consumer has listed the partitions for the next one. The consumer thus sends a second Fetch for the same position.
Expected: it gets each record once, and again after a seek. With CONTROL=1, it calls `poll` instead."""
from harness import IS_CONTROL, expect, poll_until, require, run_case, start_process, wait_until
from lib_kafka import KAFKA_PYTHON, append_lines, read_lines
from lib_kafka_python import start_cluster

# Arguments: BROKER iterate|poll. The hook only schedules the threads.
CONSUMER = """
import sys, threading
from kafka import KafkaConsumer, TopicPartition
consumer = KafkaConsumer(bootstrap_servers=sys.argv[1], auto_offset_reset="earliest", fetch_max_wait_ms=20000, consumer_timeout_ms=200)
consumer.assign([TopicPartition("payments", 0)])
fetcher, values = consumer._fetcher, []
list_partitions = fetcher._fetchable_partitions

def complete_fetch():
    while not fetcher._completed_fetches:
        consumer._client.poll(timeout_ms=10)

def list_partitions_before_heartbeat():
    partitions = list_partitions()
    if values == ["first"] and partitions and fetcher._nodes_with_pending_fetch_requests:
        fetcher._fetchable_partitions = list_partitions
        print("state waiting", flush=True)
        thread = threading.Thread(target=complete_fetch)
        thread.start()
        thread.join()
        print("state", "completed" if fetcher._completed_fetches[0].partition_data[-1] else "empty", flush=True)
    return partitions

fetcher._fetchable_partitions = list_partitions_before_heartbeat
while True:
    for record in consumer if sys.argv[2] == "iterate" else sum(consumer.poll(200).values(), []):
        values.append(record.value.decode())
        print("record", values[-1], flush=True)
        if values[-1] == "third" and values.count("third") == 1:
            consumer.seek(TopicPartition("payments", 0), record.offset)
"""


def check_each_record_arrives_once():
    cluster, _ = start_cluster()
    start_process("consumer.log", KAFKA_PYTHON, "-c", CONSUMER, cluster.gateways[0].kafka_address, "poll" if IS_CONTROL else "iterate")
    wait_until(lambda: read_lines("consumer.log", "state"), "a waiting Fetch")
    append_lines(cluster, "payments", ["second"])
    wait_until(lambda: "second" in read_lines("consumer.log", "record"), "the second record")
    require("completed" in read_lines("consumer.log", "state"), "the other thread did not receive the second record")
    append_lines(cluster, "payments", ["third"])
    poll_until(lambda: read_lines("consumer.log", "record").count("third") == 2, 30)
    expect((values := read_lines("consumer.log", "record")) == ["first", "second", "third", "third"], f"the consumer got {values}")
    return "the consumer got each record once, and the last again after its seek"


run_case(check_each_record_arrives_once)
