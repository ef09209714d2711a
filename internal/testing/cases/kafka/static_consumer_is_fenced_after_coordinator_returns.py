#!/usr/bin/env -S python3 -B
"""Steps: a cluster has four gateways, three of which coordinate groups. The only consumer of a group has group.instance.id, and the default session timeout of 45 s.
Its coordinator, gateway-1, is paused until the consumer has restarted and joined at gateway-3, which coordinates only while gateway-1 is absent. gateway-1 resumes, and still has
the consumer's first member ID in memory. The group moves back. FENCED_INSTANCE_ID for the current member ID would be fatal in librdkafka.
CONFLUENT_PYTHON names an interpreter that has confluent-kafka. socket.timeout.ms only shortens the case.
Expected (K18): the consumer reads the next record. No other consumer has its instance ID.
With CONTROL=1, gateway-1 is killed and restarted instead of paused and resumed, so it has no outdated group."""
import os
import signal
import time

from harness import IS_CONTROL, expect, poll_until, require, run_case, signal_members, start_process, stop_members, stop_processes, wait_until
from lib_kafka import append_lines, count_groups, create_cluster, create_topic, read_lines

PYTHON = os.environ.get("CONFLUENT_PYTHON") or "python3"
GROUP = "billing-21"  # Its coordinator is gateway-1, or gateway-3 in the absence of that.
CONSUMER = """
import sys
from confluent_kafka import Consumer
consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": sys.argv[2], "group.instance.id": "pod-0", "auto.offset.reset": "earliest",
                     "socket.timeout.ms": 4000, "auto.commit.interval.ms": 1000, "heartbeat.interval.ms": 1000})
consumer.subscribe(["payments"], on_assign=lambda *_: print("assigned", flush=True))
while True:
    if (message := consumer.poll(0.2)) is not None:
        print(*(("error", message.error()) if message.error() else ("record", message.value().decode())), flush=True)
"""


def check_consumer_continues():
    cluster = create_cluster(gateway_count=4).start_until_ready()
    coordinator = cluster.gateways[0]
    create_topic(cluster, "payments", 1)
    time.sleep(2)

    def start_consumer():
        return start_process("consumer.log", PYTHON, "-c", CONSUMER, ",".join(gateway.kafka_address for gateway in cluster.gateways[1:]), GROUP)
    consumer = start_consumer()
    wait_until(lambda: read_lines("consumer.log", "assigned"), "the first assignment")
    require(count_groups(coordinator), f"{coordinator.name} is not the coordinator")
    stop_members([coordinator]) if IS_CONTROL else signal_members([coordinator], signal.SIGSTOP)
    pause_start_time = time.monotonic()
    stop_processes([consumer])
    start_consumer()

    def has_rejoined():
        append_lines(cluster, "payments", ["during"])
        return len(read_lines("consumer.log", "assigned")) > 1
    wait_until(has_rejoined, "the consumer to join at another gateway")
    time.sleep(2)
    pause_seconds = time.monotonic() - pause_start_time
    coordinator.start_process() if IS_CONTROL else signal_members([coordinator], signal.SIGCONT)
    wait_until(lambda: not any(map(count_groups, cluster.gateways[1:])), "the group to move back")
    time.sleep(3)  # The consumer sends heartbeats and commits there.
    append_lines(cluster, "payments", ["after"])
    has_read = poll_until(lambda: "after" in read_lines("consumer.log", "record"), 30)
    expect(has_read, f"after a pause of {pause_seconds:.0f} s of its coordinator, the consumer reads nothing: {read_lines('consumer.log', 'error')[:1]}")
    return "the consumer read the next record"


run_case(check_consumer_continues)
