"""Usage: python client.py BROKER TOPIC produce CODEC   (one value on each line of standard input)
       python client.py BROKER TOPIC consume GROUP   (prints each value, until SIGTERM)
       python client.py BROKER TOPIC inspect GROUP   (creates the topic, and prints what the admin client reports as JSON)

CA_FILE and TOKEN_FILE in the environment turn on TLS and SASL. REQUEST_IDS=true makes each value a request ID.
"""
import json
import os
import signal
import sys
import threading
from pathlib import Path

from kafka import KafkaAdminClient, KafkaConsumer, KafkaProducer, TopicPartition
from kafka.admin import ConfigResource, ConfigResourceType, NewTopic

KEY_BYTES = 7


def produce_values(options, topic, codec):
    producer = KafkaProducer(**options, enable_idempotence=True, compression_type=None if codec == "none" else codec)
    futures = []
    for value in sys.stdin.buffer.read().split(b"\n"):
        headers = [("quorlog-request-id", value)] if os.environ["REQUEST_IDS"] == "true" else []
        futures.append(producer.send(topic, value, key=value[:KEY_BYTES], headers=headers))
    for future in futures:
        future.get()
    producer.close()


def consume_values(options, topic, group):
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    consumer = KafkaConsumer(topic, **options, group_id=group, auto_offset_reset="earliest", heartbeat_interval_ms=200, auto_commit_interval_ms=200)
    while not stop_event.wait(0.01):
        # kafka-python 2.3 reads a SASL response without this lock. If its heartbeat thread takes that response, poll never returns.
        with consumer._client._lock:
            records_by_partition = consumer.poll(timeout_ms=200)
        for records in records_by_partition.values():
            for record in records:
                print(record.value.decode(), flush=True)
    consumer.close()


def inspect_cluster(options, topic, group):
    admin = KafkaAdminClient(**options)
    admin.create_topics([NewTopic(topic, num_partitions=3, replication_factor=1)])
    partition = TopicPartition(topic, 2)
    KafkaProducer(**options).send(topic, b"value", partition=partition.partition).get()
    consumer = KafkaConsumer(topic, **options, group_id=group, auto_offset_reset="earliest")
    next(consumer)
    consumer.commit()
    (configs,) = admin.describe_configs([ConfigResource(ConfigResourceType.TOPIC, topic, {"retention.ms": None})])
    print(json.dumps({
        "topics": sorted(admin.list_topics()),
        "partition_count": len(admin.describe_topics([topic])[0]["partitions"]),
        "has_brokers": bool(admin.describe_cluster()["brokers"]),
        "retention_ms": configs.to_object()["resources"][0]["config_entries"][0]["config_value"],
        "groups": [listed[0] for listed in admin.list_consumer_groups()],
        "state": admin.describe_consumer_groups([group])[0].state,
        "lag": consumer.end_offsets([partition])[partition] - admin.list_consumer_group_offsets(group)[partition].offset,
    }))


def main():
    broker, topic, action, argument = sys.argv[1:]
    options = {"bootstrap_servers": broker}
    if ca_file := os.environ["CA_FILE"]:
        options |= {"security_protocol": "SASL_SSL", "ssl_cafile": ca_file, "sasl_mechanism": "PLAIN",
                    "sasl_plain_username": "kafka-python", "sasl_plain_password": Path(os.environ["TOKEN_FILE"]).read_text()}
    {"produce": produce_values, "consume": consume_values, "inspect": inspect_cluster}[action](options, topic, argument)


main()
