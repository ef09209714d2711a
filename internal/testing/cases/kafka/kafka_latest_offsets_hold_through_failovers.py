#!/usr/bin/env -S python3 -B
"""Steps: HTTP producers append keyed events to 8 topics, each of which its first event creates. Meanwhile ListOffsets requests alternate between two gateways
and a follower. The leader is killed, paused, and replaced by an empty disk.
Expected: each latest offset covers the appends that were acknowledged before its request, never falls, and follows a record of its partition."""
import itertools
import json
import shutil
import signal
import threading
import time

from harness import are_ready, expect, run_case, run_required, signal_members, stop_members, wait_until
from lib_kafka import create_cluster
from lib_latest_offsets import fetch_latest_offsets

TOPICS, PARTITION_COUNT = [f"scans-{number}" for number in range(8)], 12


def append_events(gateway, is_stopped, acknowledged):
    """Add each acknowledged event's topic, offset and time to acknowledged."""
    for number in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
        topic, request_id = TOPICS[number // 20 % len(TOPICS)], f"{gateway.name}-{threading.get_ident()}-{number}"
        status_code, body = gateway.send_request(f"/v1/events?topic={topic}&key={request_id}", b"scan", {"Idempotency-Key": request_id})
        if status_code == 201:
            acknowledged.append((topic, json.loads(body)["offset"], time.monotonic()))


def poll_offsets(members, is_stopped, acknowledged, answers):
    """Add the topic, the request's time and the latest offsets of each successful ListOffsets to answers."""
    for member in itertools.takewhile(lambda _: not is_stopped.wait(0.01), itertools.cycle(members)):
        topic, request_time = acknowledged[-1][0], time.monotonic()
        if offsets := fetch_latest_offsets(member, topic, PARTITION_COUNT):
            answers.append((topic, request_time, offsets))


def inject_faults(cluster, answers):
    for fault in ("kill", "pause", "empty disk"):
        leader, answer_count = cluster.find_leader(), len(answers)
        signal_members([leader], signal.SIGSTOP) if fault == "pause" else stop_members([leader])
        wait_until(lambda: len(answers) > answer_count + 50, f"answers after the fault '{fault}'")
        if fault == "empty disk":
            shutil.rmtree(leader.data_directory)
            leader.replace_runtime_directory()
        signal_members([leader], signal.SIGCONT) if fault == "pause" else leader.start_process()
        wait_until(lambda: are_ready(cluster.members), f"all members to be ready after the fault '{fault}'")


def check_answers(gateway, acknowledged, answers):
    for topic in TOPICS:
        lines = run_required("kcat", "-b", gateway.kafka_address, "-C", "-t", topic, "-e", "-q", "-f", "%o %p\\n").splitlines()
        partitions = dict(map(int, line.split()) for line in lines)
        first_offset, previous = gateway.get_json(f"/v1/topics/{topic}")["first_offset"], [0] * PARTITION_COUNT
        for _, request_time, offsets in (answer for answer in answers if answer[0] == topic):
            hidden = [offset for name, offset, ack_time in acknowledged if name == topic and ack_time < request_time and offset >= offsets[partitions[offset]]]
            expect(not hidden, f"the latest offsets {offsets} of {topic} hide the records at {hidden[:5]}")
            expect(all(map(int.__ge__, offsets, previous)), f"the latest offsets of {topic} fell from {previous} to {offsets}")
            expect(all(offset == first_offset or partitions.get(offset - 1) == index for index, offset in enumerate(offsets)),
                   f"one of the latest offsets {offsets} of {topic} follows no record of its partition")
            previous = offsets


def check_latest_offsets():
    cluster = create_cluster(gateway_count=2, follower_count=1).start_until_ready()
    is_stopped, acknowledged, answers = threading.Event(), [], []
    threads = [threading.Thread(target=append_events, args=(gateway, is_stopped, acknowledged)) for gateway in cluster.gateways * 2]
    for thread in threads:
        thread.start()
    wait_until(lambda: len({topic for topic, _, _ in acknowledged}) == len(TOPICS), "an event in each topic")
    threads.append(threading.Thread(target=poll_offsets, args=(cluster.gateways + cluster.followers, is_stopped, acknowledged, answers)))
    threads[-1].start()
    inject_faults(cluster, answers)
    is_stopped.set()
    for thread in threads:
        thread.join()
    check_answers(cluster.gateways[0], acknowledged, answers)
    return f"{len(answers)} answers agree with {len(acknowledged)} acknowledged events"


run_case(check_latest_offsets)
