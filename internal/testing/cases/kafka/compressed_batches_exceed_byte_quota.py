#!/usr/bin/env -S python3 -B
"""Steps: 80 librdkafka producers share a token with --max-bytes-rate 100KB. Each uploads a backlog of JSON scans with zstd, in batches of half a second of the quota.
Expected: "over 10 s, the rate is within a quarter of the quota", which counts bytes before compression. With CONTROL=1 the producers do not compress."""
import time

from harness import IS_CONTROL, expect, run_case, start_process, wait_until
from lib_group import CONFLUENT_PYTHON
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_throttled_kafka import count_events, run_admin

BYTES_PER_SECOND, PRODUCER_COUNT, WINDOW_SECONDS = 100_000, 80, 10
# Arguments: BROKER TOKEN CA_PATH CODEC PRODUCER_COUNT.
PRODUCERS = """
import json, sys, time
from confluent_kafka import Producer
broker, token, ca_path, codec, producer_count = sys.argv[1:]
producers = [Producer({"bootstrap.servers": broker, "enable.idempotence": True, "compression.type": codec, "batch.num.messages": 200, "linger.ms": 200, "log_level": 0,
                       "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "depot", "sasl.password": token, "ssl.ca.location": ca_path})
             for _ in range(int(producer_count))]
for producer in producers:
    producer.list_topics("payments")
for index in range(1000):
    for depot, producer in enumerate(producers):
        producer.produce("payments", json.dumps({"parcel": f"DE{index * 7919 % 10**6:06}", "depot": depot, "event": "arrived_at_depot", "service": "standard",
            "scanner": {"model": "handheld", "firmware": "4.2.1"}, "route": {"origin": "Hamburg", "destination": "Leipzig"}, "is_damaged": False, "needs_signature": False}))
time.sleep(600)
"""


def check_rate():
    cluster = SecureCluster(gateway_count=1).start_until_ready()
    run_admin(cluster, "topics", "create", "payments", "--partitions", 1)
    token = cluster.create_token("depot", "--scope", "append", "--max-bytes-rate", BYTES_PER_SECOND)
    start_time = time.monotonic()
    start_process("producer.log", CONFLUENT_PYTHON, "-c", PRODUCERS, cluster.gateways[0].kafka_address, token, f"{ADMIN_DIRECTORY}/ca.pem",
                  "none" if IS_CONTROL else "zstd", PRODUCER_COUNT)
    wait_until(lambda: count_events(cluster), "the first record")
    time.sleep(max(start_time + WINDOW_SECONDS - time.monotonic(), 0))
    byte_count = len(run_admin(cluster, "read", "--topic", "payments"))
    elapsed_seconds = time.monotonic() - start_time
    ratio = byte_count / (BYTES_PER_SECOND * elapsed_seconds)
    summary = f"{byte_count} bytes of data were stored in {elapsed_seconds:.1f} s, which is {ratio:.2f} times the quota"
    expect(ratio <= 1.25, summary)
    return summary


run_case(check_rate)
