#!/usr/bin/env -S python3 -B
"""Steps: an idempotent librdkafka producer sends the first version of one key, and 7 s later those of two others. The responses are lost until
the first record reaches message.timeout.ms. The producer then resends the other two in a new epoch. With CONTROL=1 no record times out.
Only one of those two has a request ID.
Expected: no stored record gets INVALID_RECORD, and none is stored twice."""
import subprocess
import time

from harness import IS_CONTROL, KAFKA_PORT, drop_packets, expect, poll_until, run_case, start_process, stop_dropping_packets, wait_until
from lib_group import CONFLUENT_PYTHON
from lib_kafka import create_cluster, read_lines, read_topic, run_cli

# Arguments: BROKER MESSAGE_TIMEOUT_MS. Each line of the input is "KEY PARTITION".
PRODUCER = """
import sys, threading
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "enable.idempotence": True, "message.timeout.ms": sys.argv[2]})
def poll_results():
    while True:
        producer.poll(0.1)
threading.Thread(target=poll_results, daemon=True).start()
for key, partition in map(str.split, sys.stdin):
    headers = {"quorlog-expected-version": "0"} | ({"quorlog-request-id": key} if key != "without-id" else {})
    producer.produce("accounts", key=key, value=key, partition=int(partition), headers=headers,
                     on_delivery=lambda error, record: print("result", record.key().decode(), error.name() if error else "acknowledged", flush=True))
"""


def check_results():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    run_cli(cluster, "topics", "create", "accounts", "--partitions", 3, "--versioned")
    producer = start_process("producer.log", CONFLUENT_PYTHON, "-c", PRODUCER, gateway.kafka_address, 300_000 if IS_CONTROL else 10_000,
                             stdin=subprocess.PIPE, text=True, bufsize=1)
    print("warm-up 0", file=producer.stdin)
    wait_until(lambda: read_lines("producer.log", "result warm-up"), "the first result")
    drop_packets(f"ip saddr {gateway.ip} tcp sport {KAFKA_PORT} ip length gt 80")
    print("first 0", file=producer.stdin)
    time.sleep(7)
    print("without-id 1\nwith-id 2", file=producer.stdin)
    poll_until(lambda: read_lines("producer.log", "result first"), 5)
    stop_dropping_packets()
    results = {key: wait_until(lambda: read_lines("producer.log", f"result {key} "), f"the result of {key}")[0] for key in ("without-id", "with-id")}
    stored = read_topic(cluster, "accounts")
    summary = f"the results are {results}, and the log has {stored}"
    expect(results["with-id"] != "INVALID_RECORD" and all(results.get(key) != "INVALID_RECORD" for key in stored) and len(stored) == len(set(stored)), summary)
    return summary


run_case(check_results)
