"""A Kafka producer takes a new epoch while a paused gateway holds a batch of the old one."""
import signal
import subprocess

from harness import (IS_CONTROL, NATIVE_PORT, drop_packets, expect, poll_until, require, run_required, signal_members, start_process,
                     stop_dropping_packets, stop_members, wait_until)
from lib_group import CONFLUENT_PYTHON
from lib_kafka import create_cluster, create_topic, find_client_id, read_lines, read_topic

MAX_APPEND_TIMEOUT_SECONDS = 20

# Arguments: BROKERS CLIENT_ID HAS_REQUEST_IDS. Each line of the input is "NAME RECORD_COUNT PADDING_BYTES", and its records form one batch.
PRODUCER = """
import os, sys
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "client.id": sys.argv[2], "enable.idempotence": True, "message.timeout.ms": 1000, "linger.ms": 50,
                     "batch.size": 4000000, "message.max.bytes": 4000000, "topic.metadata.refresh.interval.ms": 300})
for name, record_count, padding_bytes in map(str.split, sys.stdin):
    for _ in range(int(record_count)):
        producer.produce("scans", value=f"{name} {os.urandom(int(padding_bytes) // 2).hex()}", headers={"quorlog-request-id": os.urandom(8).hex()} if sys.argv[3] == "True" else {},
                         on_delivery=lambda error, _: print("result", name, "failed" if error else "acknowledged", flush=True))
    producer.flush()
"""


def count_unsent_bytes(gateway):
    return sum(int(line.split()[2]) for line in run_required("ss", "-Htn", "src", gateway.ip, "dport", NATIVE_PORT).splitlines())


def count_answers(gateway):
    """Return the number of results of the gateway's appends."""
    return sum(int(line.split()[-1]) for line in gateway.send_request("/metrics")[1].splitlines() if line.startswith(b"quorlog_appends_total"))


def check_old_epoch_is_fenced(has_request_ids, changes_leader=False):
    cluster = create_cluster(gateway_count=2).start_until_ready()
    create_topic(cluster, "scans", 1)
    paused = cluster.gateways[0]
    brokers = ",".join(gateway.kafka_address for gateway in cluster.gateways)
    producer = start_process("producer.log", CONFLUENT_PYTHON, "-c", PRODUCER, brokers, find_client_id(paused), has_request_ids,
                             stdin=subprocess.PIPE, text=True, bufsize=1)

    def send_until_acknowledged(prefix):
        for name in (f"{prefix}-{number}" for number in range(40)):
            print(name, 1, 0, file=producer.stdin)
            if wait_until(lambda: read_lines("producer.log", f"result {name} "), f"the result of {name}") == ["acknowledged"]:
                return
        require(False, f"no record with the prefix {prefix} was acknowledged")

    send_until_acknowledged("first")
    answer_count = count_answers(paused)
    drop_packets(f"ip saddr {paused.ip} tcp dport {NATIVE_PORT}")
    print("abandoned", 3, 700_000, file=producer.stdin)
    poll_until(lambda: count_unsent_bytes(paused) > 10_000, 2)  # The gateway may also hold the batch in its queue.
    signal_members([paused], signal.SIGSTOP)
    wait_until(lambda: read_lines("producer.log", "result abandoned "), "the timeout of the large batch")
    send_until_acknowledged("later")
    if changes_leader:
        stop_members([cluster.find_leader()])
        cluster.find_leader()
    stop_dropping_packets()
    signal_members([paused], signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    if not IS_CONTROL:
        poll_until(lambda: count_answers(paused) > answer_count, MAX_APPEND_TIMEOUT_SECONDS)
    names = [line.split()[0] for line in read_topic(cluster, "scans")]
    expect(names[-1].startswith("later"), f"the log has {names}")
    return f"the log has {names}"
