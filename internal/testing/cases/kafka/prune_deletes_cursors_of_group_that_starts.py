#!/usr/bin/env -S python3 -B
"""Steps: a Kafka group with two partitions has stopped with a backlog in partition 0. `cursors prune --yes TIME` starts, and the group starts again 0.5 s later.
It joins and reads its backlog while prune still runs. It stops, partition 1 gets a record, and the group starts again with librdkafka's default reset policy.
Expected (docs/cli.md, cursors): prune keeps all cursors of a group that may have consumers. CONTROL=1 starts the group before prune."""
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, require, run_case, run_required, start_process, stop_processes, wait_until
from lib_kafka import create_cluster, create_topic


def check_prune():
    cluster = create_cluster(1).start_until_ready()
    broker = cluster.gateways[0].kafka_address
    create_topic(cluster, "payments", 2)
    def produce_record(partition, value):
        run_required("kcat", "-b", broker, "-P", "-t", "payments", "-p", partition, input=value + "\n")
    def start_consumer(*flags):
        return start_process("consumer.log", "kcat", "-b", broker, "-u", "-G", "billing", *flags, "payments")
    def list_cursors():
        return {cursor["name"]: cursor for cursor in cluster.voters[0].get_json("/v1/cursors")["cursors"]}
    produce_record(0, "first-0"), produce_record(1, "first-1")
    start_consumer("-e", "-X", "auto.offset.reset=earliest").wait(30)
    produce_record(0, "backlog")
    require(len(cursors := list_cursors()) == 2 and not any(cursor.get("has_consumers") for cursor in cursors.values()), f"unexpected cursors: {cursors}")
    time.sleep(1.1)
    def start_prune():
        return start_process("prune.log", QUORLOG, "cursors", "prune", "--yes", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), "--servers", cluster.servers)
    prune = None if IS_CONTROL else start_prune()
    time.sleep(0.5)
    if prune:
        prune.send_signal(signal.SIGSTOP)  # The group joins before prune ends, also on busy CPUs.
    consumer = start_consumer()
    wait_until(lambda: list_cursors().get("billing@payments:0", {}).get("has_consumers") and "backlog" in Path("consumer.log").read_text(), "the group to read its backlog")
    if prune:
        require(prune.poll() is None, "prune ended before the group joined")
        prune.send_signal(signal.SIGCONT)
    require((prune or start_prune()).wait(30) == 0, "prune failed")
    names = list(list_cursors())
    stop_processes([consumer], signal.SIGTERM)
    produce_record(1, "next-payment")
    start_consumer("-e").wait(30)
    expect("next-payment" in Path("consumer.log").read_text(), f"prune {Path('prune.log').read_text()} of a running group and left {names}; the group then skipped next-payment")
    return "the group kept its cursors"


run_case(check_prune)
