#!/usr/bin/env -S python3 -B
"""Steps: `tail` and `append` of v0.3.0, and an idempotent librdkafka producer, each handle one event. A trim removes the whole log, and every member restarts.
Expected (docs/trim.md): all three continue with their next events."""
import os
import signal
import subprocess
from pathlib import Path

from harness import expect, poll_until, run_case, start_process, stop_members, wait_until
from lib_kafka import create_cluster
from lib_trim import trim_log

REVISION = "781a785"
KAFKA_PRODUCER = """import sys, confluent_kafka
producer = confluent_kafka.Producer({"bootstrap.servers": sys.argv[1], "enable.idempotence": True})
for line in sys.stdin:
    producer.produce("events", line.strip(), on_delivery=lambda error, _: error and print(error, flush=True))
    producer.flush()"""


def check_clients_outlast_trim():
    cluster, release = create_cluster(1).start_until_ready(), os.path.abspath(f"bin/quorlog-{REVISION}")
    flags = ["--servers", cluster.gateways[0].address, "--timeout", "60s"]
    start_process("tail.log", release, "tail", "--from", 0, *flags)
    producers = {
        "go": start_process("go.log", release, "append", *flags, stdin=subprocess.PIPE, bufsize=0),
        "kafka": start_process("kafka.log", os.environ["CONFLUENT_PYTHON"], "-c", KAFKA_PRODUCER, cluster.gateways[0].kafka_address, stdin=subprocess.PIPE, bufsize=0),
    }

    def send_events(suffix):
        for name, producer in producers.items():
            producer.stdin.write(f"{name}-{suffix}\n".encode())
            expect(poll_until(lambda: f"{name}-{suffix}" in Path("tail.log").read_text(), 45),
                   f"the tail lacks {name}-{suffix}: {Path('tail.log').read_text()} {Path(f'{name}.log').read_text()[-600:]}")

    send_events("before")
    trim_log(cluster, 2)
    stop_members(cluster.members, signal.SIGTERM)
    cluster.start_until_ready()
    wait_until(lambda: cluster.gateways[0].get_status()["start_offset"] == 2, "the gateway to know the start")
    send_events("after")
    return "the tail and both producers continued"


run_case(check_clients_outlast_trim, revisions=[REVISION])
