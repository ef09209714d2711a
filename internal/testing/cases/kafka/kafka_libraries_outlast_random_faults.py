#!/usr/bin/env -S python3 -B
"""Steps: Java, librdkafka, franz-go and the command line write some of a topic's 32 partitions, while bursts to another topic leave long gaps. Seven libraries read
it in groups of two; those of Java and librdkafka are cooperative and static. For FAULT_SECONDS, voters, gateways and followers are killed, stopped, paused and
cut off, and consumers are paused. With UPGRADE=1 the cluster starts with release v0.3.0, and is upgraded meanwhile. SEED selects the faults.
Expected: each acknowledged record is stored once, at its offset and in its producer's order. Each group gets every record, and a consumer goes back or
ahead only after an assignment. The latest offsets follow each partition's last record.
With CONTROL=1, nothing fails."""
import collections
import json
import os
import random
import signal
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, drop_packets, expect, poll_until, run_case, run_command, run_required, start_process, stop_dropping_packets, stop_members, wait_until
from lib_group import CONFLUENT_PYTHON
from lib_java import COOPERATIVE, start_java_clients
from lib_kafka import KAFKA_PYTHON, count_groups, create_cluster, create_topic, read_lines, run_cli, start_node_script

SEED, FAULT_SECONDS, IS_UPGRADE = int(os.environ.get("SEED", 1)), int(os.environ.get("FAULT_SECONDS", 40)), bool(os.environ.get("UPGRADE"))
RELEASE, PARTITION_COUNT = "781a785", 32
GROUPS = ["java", "rdkafka", "franz", "sarama", "segmentio", "kafkajs", "python"]
PRODUCERS = ["java-producer", "rdkafka-producer", "franz-producer"]

# The arguments of each are BROKERS NAME, and the output has the lines of programs/java_clients.
RDKAFKA_PRODUCER = """
import os, sys, time
from confluent_kafka import Producer
name, sequence = sys.argv[2], 0
producer = Producer({"bootstrap.servers": sys.argv[1], "client.id": name, "enable.idempotence": True})
def report(error, message):
    print("failed" if error else "acknowledged", name, message.value().decode(), error or message.offset(), flush=True)
while not os.path.exists("stop"):
    key = f"{name}/{sequence % 3}"
    producer.produce("scans", key=key, value=f"{key}/{sequence}", on_delivery=report)
    sequence += 1
    producer.poll(0)
    time.sleep(0.02)
producer.flush()
print("finished", name, sequence, flush=True)
"""
RDKAFKA_CONSUMER = """
import sys
from confluent_kafka import Consumer
name = sys.argv[2]
consumer = Consumer({"bootstrap.servers": sys.argv[1], "client.id": name, "group.id": "rdkafka", "group.instance.id": name, "auto.offset.reset": "earliest",
                     "partition.assignment.strategy": "cooperative-sticky", "session.timeout.ms": 10000})
consumer.subscribe(["scans"], on_assign=lambda *_: print("assigned", name, flush=True))
while True:
    if (message := consumer.poll(0.2)) is not None:
        print(f"error {name} {message.error()}" if message.error() else f"record {name} {message.value().decode()} {message.offset()}", flush=True)
"""
PYTHON_CONSUMER = """
import sys
from kafka import ConsumerRebalanceListener, KafkaConsumer
name = sys.argv[2]
class Listener(ConsumerRebalanceListener):
    def on_partitions_revoked(self, _): pass
    def on_partitions_assigned(self, _): print("assigned", name, flush=True)
consumer = KafkaConsumer(bootstrap_servers=sys.argv[1].split(","), client_id=name, group_id="python", auto_offset_reset="earliest")
consumer.subscribe(["scans"], listener=Listener())
while True:  # The iterator can repeat records; see wrong-1020.
    for record in sum(consumer.poll(200).values(), []):
        print("record", name, record.value.decode(), record.offset, flush=True)
"""
KAFKAJS_CONSUMER = """
const { Kafka, logLevel } = require('kafkajs')
const [brokers, name] = process.argv.slice(2)
const consumer = new Kafka({ brokers: brokers.split(','), clientId: name, logLevel: logLevel.ERROR }).consumer({ groupId: 'kafkajs', sessionTimeout: 10000, maxWaitTimeInMs: 1000 })
consumer.on(consumer.events.GROUP_JOIN, () => console.log('assigned', name))
async function main() {
  await consumer.subscribe({ topic: 'scans', fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => console.log('record', name, message.value.toString(), message.offset) })
}
main()
"""


def start_client(name, *command):
    """The libraries' logs have their own file, because their threads would write into a line of the output."""
    with open(f"{name}.errors", "a") as error_file:
        return start_process(f"{name}.client", *command, stderr=error_file)


def start_clients(cluster):
    """Return the processes that have one consumer of each of their groups."""
    brokers, processes = ",".join(gateway.kafka_address for gateway in cluster.gateways), []
    for number in (1, 2):
        java_settings = f"client.id=java-{number},group.id=java,group.instance.id=java-{number},auto.offset.reset=earliest,session.timeout.ms=10000,{COOPERATIVE}"
        processes += [
            start_java_clients(cluster.gateways, "scans", java_settings, *["client.id=java-producer"] * (number == 1)),
            start_client(f"go-{number}", "bin/kafka_go_libraries", brokers, "scans", f"franz-{number}", f"sarama-{number}", f"segmentio-{number}"),
            start_client(f"rdkafka-{number}", CONFLUENT_PYTHON, "-c", RDKAFKA_CONSUMER, brokers, f"rdkafka-{number}"),
            start_client(f"python-{number}", KAFKA_PYTHON, "-c", PYTHON_CONSUMER, brokers, f"python-{number}"),
            start_node_script(f"kafkajs-{number}", KAFKAJS_CONSUMER, brokers, f"kafkajs-{number}")]
    start_client("go-producer", "bin/kafka_go_libraries", brokers, "scans", "franz-producer")
    start_client("rdkafka-producer", CONFLUENT_PYTHON, "-c", RDKAFKA_PRODUCER, brokers, "rdkafka-producer")
    return processes[1:]


def read_reports():
    """Return the fields of each client's lines, without its name, by that name."""
    reports = collections.defaultdict(list)
    for path in [*Path().glob("*.client"), *Path().glob("kafkajs-*.log"), Path("java.log")]:
        for fields in map(str.split, read_lines(path, "")):
            if len(fields) > 1 and fields[0] in ("record", "assigned", "acknowledged", "failed", "finished"):
                reports[fields[1]].append([fields[0], *fields[2:]])
    return reports


def append_bursts(cluster):
    """Events without a key or a partition reach the partitions that are otherwise idle."""
    burst_number = 0
    while not Path("stop").exists():
        for topic, lines in (("telemetry", "0\n" * 8000), ("scans", f"cli/{burst_number}/0\n")):
            run_command(QUORLOG, "append", "--topic", topic, "--servers", cluster.servers, input=lines, timeout_seconds=120)
        burst_number += 1
        time.sleep(0.5)


def restart_members(members, signal_number, down_seconds=0):
    stop_members(members, signal_number)
    time.sleep(down_seconds)
    for member in members:
        member.start_process()


def pause_processes(processes, seconds):
    for signal_number, delay in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)):
        for process in processes:
            process.send_signal(signal_number)
        time.sleep(delay)


def inject_fault(cluster, consumer_processes, generator):
    leader, coordinator = cluster.find_leader(), max(cluster.gateways, key=count_groups)
    members = generator.choice([[leader], [coordinator], [coordinator], [leader, coordinator], [generator.choice(cluster.gateways)],
                                [generator.choice(cluster.followers)], cluster.followers, generator.sample(cluster.voters, 3)])
    kind, seconds = generator.choice(["kill", "stop", "pause", "isolate", "pause consumers"]), generator.choice([1, 2, 4, 7, 12])
    print(kind, [member.name for member in members], seconds, flush=True)
    if kind in ("kill", "stop"):
        restart_members(members, signal.SIGKILL if kind == "kill" else signal.SIGTERM, seconds / 2)
    elif kind == "pause":
        pause_processes([member.process for member in members], seconds)
    elif kind == "isolate":
        drop_packets(*(f"ip {side} {member.ip}" for member in members for side in ("saddr", "daddr")))
        time.sleep(seconds)
        stop_dropping_packets()
    else:
        pause_processes([*generator.sample(consumer_processes, 4), coordinator.process], seconds)
    time.sleep(generator.uniform(0, 3))


def inject_faults(cluster, consumer_processes):
    generator, fault_count = random.Random(SEED), 0
    for member in generator.sample(cluster.members, len(cluster.members)) if IS_UPGRADE else ():
        member.executable = QUORLOG
        restart_members([member], signal.SIGTERM)
        wait_until(member.is_ready, f"{member.name} to be ready")
        time.sleep(2)
    deadline = time.monotonic() + FAULT_SECONDS
    while time.monotonic() < deadline:
        inject_fault(cluster, consumer_processes, generator)
        fault_count += 1
    return fault_count


def check_producers(values_by_offset, reports):
    counts = collections.Counter(values_by_offset.values())
    expect(max(counts.values()) == 1, f"the log has {counts.most_common(1)} twice")
    for name in PRODUCERS:
        acknowledged = [fields[1:] for fields in reports[name] if fields[0] == "acknowledged"]
        expect(not (failures := [fields for fields in reports[name] if fields[0] == "failed"]), f"{name} failed: {failures[:1]}")
        expect(len(acknowledged) == int(reports[name][-1][1]), f"a record of {name} has no result")
        # librdkafka reports no offset for a batch that a later one has shown to be stored.
        misplaced = [value for value, offset in acknowledged if (value not in counts if offset == "None" else values_by_offset.get(int(offset)) != value)]
        expect(not misplaced, f"{len(misplaced)} records of {name} are not at their acknowledged offsets: {misplaced[:3]}")
    last_sequences = {}
    for key, _, sequence in (value.rpartition("/") for value in values_by_offset.values()):
        expect(last_sequences.get(key, -1) < int(sequence), f"the log has {key}/{sequence} out of order")
        last_sequences[key] = int(sequence)


def check_consumer(name, lines, values_by_offset, partitions_by_offset):
    """A library may still deliver buffered records after an assignment, so each one permits one start or jump in each partition."""
    predecessors, last_offsets, assignment_count, jump_counts = {}, {}, 0, collections.Counter()
    for offset, partition in sorted(partitions_by_offset.items()):
        predecessors[offset], last_offsets[partition] = last_offsets.get(partition), offset
    last_offsets = {}
    for fields in lines:
        expect(fields[0] != "failed", f"{name} failed: {fields}")
        assignment_count += fields[0] == "assigned"
        if fields[0] == "record":
            value, offset = fields[1], int(fields[2])
            expect(values_by_offset.get(offset) == value, f"{name} got {value} at offset {offset}, which holds {values_by_offset.get(offset)}")
            partition = partitions_by_offset[offset]
            jump_counts[partition] += partition not in last_offsets or predecessors[offset] != last_offsets[partition]
            expect(jump_counts[partition] <= assignment_count,
                   f"{name} went from offset {last_offsets.get(partition)} to {offset} in partition {partition} without an assignment")
            last_offsets[partition] = offset


def check_latest_offsets(gateway, partitions_by_offset):
    """A partition without a record since the upgrade may have a higher one."""
    end_offsets = {partition: offset + 1 for offset, partition in sorted(partitions_by_offset.items())}
    output = run_required("kcat", "-Q", "-b", gateway.kafka_address, *(f"-tscans:{partition}:-1" for partition in end_offsets))
    for partition, latest in ((int(line.split()[1].strip("[]")), int(line.split()[-1])) for line in output.splitlines()):
        expect(latest == end_offsets[partition] or IS_UPGRADE and latest > end_offsets[partition],
               f"partition {partition} has the latest offset {latest}, expected {end_offsets[partition]}")


def check_libraries():
    cluster = create_cluster(gateway_count=4, follower_count=2)
    for member in cluster.members if IS_UPGRADE else ():
        member.executable = os.path.abspath(f"bin/quorlog-{RELEASE}")
    cluster.start_until_ready()
    create_topic(cluster, "scans", PARTITION_COUNT)
    consumer_processes = start_clients(cluster)
    (bursts := threading.Thread(target=append_bursts, args=(cluster,), daemon=True)).start()
    wait_until(lambda: len(read_reports()) == 2 * len(GROUPS) + len(PRODUCERS), "all clients to start", 180)
    fault_count = 0 if IS_CONTROL else inject_faults(cluster, consumer_processes)
    Path("stop").touch()
    expect(poll_until(lambda: all(read_reports()[name][-1][0] == "finished" for name in PRODUCERS), 90, 1), "the producers did not finish within 90 s")
    bursts.join()
    wait_until(lambda: all(member.is_ready() for member in cluster.members), "all members to be ready")

    stored = map(json.loads, run_cli(cluster, "read", "--topic", "scans", "--format", "jsonl", "--encoding", "text").splitlines())
    values_by_offset = {event["offset"]: event["data_text"] for event in stored}
    check_producers(values_by_offset, read_reports())
    replay = run_required("kcat", "-C", "-e", "-q", "-b", cluster.gateways[0].kafka_address, "-t", "scans", "-f", "%o %p\n")
    partitions_by_offset = dict(tuple(map(int, line.split())) for line in replay.splitlines())
    expect(partitions_by_offset.keys() == values_by_offset.keys(), f"kcat read {len(partitions_by_offset)} of {len(values_by_offset)} records")
    check_latest_offsets(cluster.gateways[-1], partitions_by_offset)

    def list_offsets(reports, group):
        return [int(fields[2]) for number in (1, 2) for fields in reports[f"{group}-{number}"] if fields[0] == "record"]

    def count_missing():
        reports = read_reports()
        return {group: count for group in GROUPS if (count := len(values_by_offset.keys() - set(list_offsets(reports, group))))}
    poll_until(lambda: not count_missing(), 90, 1)
    reports = read_reports()
    for name in reports.keys() - PRODUCERS:
        check_consumer(name, reports[name], values_by_offset, partitions_by_offset)
    expect(not (missing_counts := count_missing()), f"after 90 s, groups lack some of {len(values_by_offset)} records: {missing_counts}")
    repeat_counts = {group: len(list_offsets(reports, group)) - len(values_by_offset) for group in GROUPS}
    return f"after {fault_count} faults, each group has all {len(values_by_offset)} records among {max(values_by_offset)} events; repeats after assignments: {repeat_counts}"


run_case(check_libraries, go_programs=["kafka_go_libraries"], revisions=[RELEASE] * IS_UPGRADE, timeout_seconds=FAULT_SECONDS + 500)
