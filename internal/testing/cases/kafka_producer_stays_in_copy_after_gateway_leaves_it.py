#!/usr/bin/env -S python3 -B
"""Steps: those of gateway_appends_to_copy_of_moved_production, and the copy has a gateway of its own. Kafka producers whose only
bootstrap server is the production gateway start during the outage. The links return, and that gateway is restarted into production.
Expected: the records that are acknowledged over 5 s after that change are in production.
Control: the copy has no gateway."""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, drop_packets, expect, require, run_case, start_process, stop_dropping_packets, wait_until
from lib_kafka import create_topic, read_lines, read_topic
from lib_known import create_cold_copy
from lib_minority_seed import is_disputed, move_voters, restart_if_disputed

PRODUCERS = """
import sys, time
from confluent_kafka import Producer
options = {"bootstrap.servers": sys.argv[1], "enable.idempotence": True, "topic.metadata.refresh.interval.ms": 2000}
producers = [Producer(options | {"client.id": f"depot-{index}"}) for index in range(8)]
for sequence in range(1000):
    for index, producer in enumerate(producers):
        try:
            producer.produce("payments", f"{index}-{sequence}", callback=lambda error, message: print(
                "failed" if error else "acknowledged", message.value().decode(), error or "", flush=True))
            producer.poll(0)
        except Exception as error:
            print("failed", index, error, flush=True)
    time.sleep(0.05)
"""


def check_producers_move_to_production():
    require(os.environ.get("CONFLUENT_PYTHON"), "CONFLUENT_PYTHON is not set")
    cluster = Cluster().start_until_ready()
    create_topic(cluster, "payments", 1)
    copy = create_cold_copy(cluster)
    if not IS_CONTROL:
        copy.add_member("gateway", "test-gateway")
    copy.start_until_ready()
    move_voters(cluster)
    cluster.start_until_ready()
    gateway = cluster.add_member("gateway")
    gateway.flags = ["--join", copy.voters[0].address]
    drop_packets(f"ip saddr {gateway.ip} ip daddr {{ {', '.join(voter.ip for voter in cluster.voters)} }}")
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to be ready")
    time.sleep(2)
    Path("producers.py").write_text(PRODUCERS)
    start_process("producers.log", os.environ["CONFLUENT_PYTHON"], "producers.py", gateway.kafka_address)
    time.sleep(4)
    stop_dropping_packets()
    wait_until(lambda: is_disputed(gateway), "the gateway to stop serving")
    restart_if_disputed(gateway)
    wait_until(gateway.is_ready, "the gateway to be ready again")
    time.sleep(5)
    earlier_count = len(read_lines("producers.log", "acknowledged"))
    time.sleep(15)
    acknowledged = set(read_lines("producers.log", "acknowledged")[earlier_count:])
    missing = acknowledged - set(read_topic(cluster, "payments"))
    expect(not missing, f"production lacks {len(missing)} of the {len(acknowledged)} records that were acknowledged 5 to 20 s after the change; "
                        f"the copy has {len(missing & set(read_topic(copy, 'payments')))} of them")
    return f"production has all {len(acknowledged)} later records; failures: {read_lines('producers.log', 'failed')[:2]}"


run_case(check_producers_move_to_production)
