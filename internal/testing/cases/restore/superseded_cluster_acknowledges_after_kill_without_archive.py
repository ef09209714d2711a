#!/usr/bin/env -S python3 -B
"""Steps: the old cluster is only cut off, from the archive too, and keeps running during a failover with --supersede. It reaches the archive again, and refuses appends.
It is then killed, and restarts without the archive, three times, while a producer sends without a pause. It is resumed, and killed again with the archive.
Expected (docs/failover.md): it remembers its successor, and acknowledges nothing over HTTP or Kafka. It also remembers that it was resumed.
CONTROL=1 stops it with SIGTERM."""
import itertools
import json
import os
import signal
import threading
import time

from harness import (IS_CONTROL, QUORLOG, Cluster, drop_packets, expect, poll_until, require, require_restore, run_case, run_command, run_required, start_members,
                     stop_dropping_packets, stop_members, wait_until)
from lib_known import copy_directory, set_voter_count


def check_refusal_survives_kill():
    for directory in ("store/archive", "mount"):
        os.makedirs(directory)
    run_required("mount", "--bind", "store", "mount")
    old = set_voter_count(Cluster(voter_flags=["--archive", os.path.abspath("mount/archive"), "--archive-interval", "200ms"]), 1)
    gateway = old.add_member("gateway")
    old.start_until_ready()
    gateway.append_events("payment", 200, os.urandom(1_000_000))  # A restart replays these.
    old.wait_until_archived(200)

    def produce_record():
        return run_command("kcat", "-P", "-b", gateway.kafka_address, "-t", "quorlog", "-X", "message.timeout.ms=3000", input="record\n").returncode == 0

    require(produce_record(), "the Kafka producer failed before the failover")
    run_required("umount", "-l", "mount")
    drop_packets(*(f"ip saddr 127.0.0.1 ip daddr {voter.ip}" for voter in old.voters))
    require_restore("--archive", "store/archive", "--supersede", "--accept-loss", "--data-dir", "restored")
    stop_dropping_packets()
    new = set_voter_count(Cluster("recovery", ["--archive", os.path.abspath("store/archive")]), 1)
    copy_directory("restored", new.voters[0].data_directory)
    new.start_until_ready().voters[0].append_events("new", 1)
    run_required("mount", "--bind", "store", "mount")

    serial_numbers, acknowledged, refusal_times = itertools.count(), [], []

    def send_append(member):
        status_code, body = member.send_request("/v1/events", b"old", {"Idempotency-Key": f"old-{next(serial_numbers)}"})
        if status_code in (200, 201):
            acknowledged.append(json.loads(body)["offset"])
        elif status_code == 503 and json.loads(body)["code"] == "superseded":
            return refusal_times.append(time.monotonic()) or True

    def send_appends(member):
        while True:
            send_append(member)
            time.sleep(0.005)

    expect(poll_until(lambda: send_append(gateway), 30), "the old cluster does not notice its successor")
    expect(not produce_record(), "the superseded cluster acknowledged a Kafka record")
    time.sleep(2)
    acknowledged.clear()
    for member in old.voters:
        threading.Thread(target=send_appends, args=[member], daemon=True).start()
    run_required("umount", "-l", "mount")
    stop_signal = signal.SIGTERM if IS_CONTROL else signal.SIGKILL
    for _ in range(3):
        stop_members(old.voters, stop_signal)
        start_time = time.monotonic() + 0.1
        start_members(old.voters)
        wait_until(lambda: refusal_times[-1] > start_time, "a refusal after the restart")
        expect(not acknowledged, f"after a kill, the superseded cluster acknowledged {len(acknowledged)} appends")

    run_required("mount", "--bind", "store", "mount")
    stop_members(new.voters)
    run_required(QUORLOG, "cluster", "resume", "--servers", old.servers, "--superseded-by", new.id)
    time.sleep(3)  # docs/failover.md allows two seconds.
    stop_members(old.voters, stop_signal)
    refusal_count, acknowledged_count = len(refusal_times), len(acknowledged)
    start_members(old.voters)
    wait_until(lambda: len(acknowledged) > acknowledged_count + 20, "appends after the restart")
    expect(len(refusal_times) == refusal_count, f"after a kill, the resumed cluster refused {len(refusal_times) - refusal_count} appends as superseded")
    return "the old cluster acknowledged nothing once it knew its successor"


run_case(check_refusal_survives_kill)
