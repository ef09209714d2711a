"""A kafka-python consumer whose Fetch waits for 20 s, and which loads metadata twice a second."""
import signal
import time

from harness import expect, poll_until, start_process, wait_until
from lib_kafka import KAFKA_PYTHON, append_lines, create_cluster, create_topic, find_client_id, read_lines

# Arguments: BROKER CLIENT_ID iterate|poll
CONSUMER = """
import sys
from kafka import KafkaConsumer, TopicPartition
consumer = KafkaConsumer(bootstrap_servers=sys.argv[1], client_id=sys.argv[2], auto_offset_reset="earliest", metadata_max_age_ms=500, fetch_max_wait_ms=20000)
consumer.assign([TopicPartition("payments", 0)])
while True:
    for record in consumer if sys.argv[3] == "iterate" else sum(consumer.poll(200).values(), []):
        print("record", record.value.decode(), flush=True)
"""


def start_cluster():
    """Return a cluster with three gateways and one record, and a client ID that is routed to the first gateway."""
    cluster = create_cluster(gateway_count=3).start_until_ready()
    create_topic(cluster, "payments", 1)
    append_lines(cluster, "payments", ["first"])
    wait_until(lambda: all(gateway.get_status().get("feature_level", 0) >= 4 for gateway in cluster.gateways), "feature level 4")
    return cluster, find_client_id(cluster.gateways[0])


def start_consumer(gateway, client_id, mode="iterate"):
    consumer = start_process("consumer.log", KAFKA_PYTHON, "-c", CONSUMER, gateway.kafka_address, client_id, mode)
    wait_until(lambda: read_lines("consumer.log", "record"), "the first record")
    return consumer


def expect_each_record_once(cluster, consumer, after_append=lambda: None):
    """The consumer is paused while a record arrives, so it handles the responses to all its waiting fetches together."""
    time.sleep(2)
    consumer.send_signal(signal.SIGSTOP)
    append_lines(cluster, "payments", ["second"])
    time.sleep(1)
    after_append()
    consumer.send_signal(signal.SIGCONT)
    append_lines(cluster, "payments", ["third"])
    poll_until(lambda: "third" in read_lines("consumer.log", "record"), 30)
    expect((values := read_lines("consumer.log", "record")) == ["first", "second", "third"], f"the consumer got {values}")
    return "the consumer got each record once"
