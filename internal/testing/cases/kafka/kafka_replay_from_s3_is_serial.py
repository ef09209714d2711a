#!/usr/bin/env -S python3 -B
"""Steps: the first 20,000 events of a log are only in a bucket that answers each read after 200 ms. kcat replays them.
Expected: it gets every event in order, and the voter has several reads of the bucket in flight. BenchmarkArchiveReplay measures the rates."""
import base64
import os
import threading
import time

from harness import QUORLOG, expect, run_case, run_required, wait_until
from lib_bucket import Bucket
from lib_kafka import create_cluster

LOG_EVENT_COUNT, REPLAY_EVENT_COUNT, MIN_PARALLEL_READS = 45_000, 20_000, 4


def check_kafka_replay_reads_ahead():
    bucket = Bucket()
    flags = ["--archive", bucket.location, "--archive-interval", "1s", "--local-window", "8MiB", "--tail-size", "1MiB", "--archive-scrub", "off"]
    cluster = create_cluster(1, 0, flags).start_until_ready()
    events = [base64.b64encode(os.urandom(600)).decode() for _ in range(LOG_EVENT_COUNT)]
    with open("scans.txt", "w") as scans:
        scans.writelines(event + "\n" for event in events)
    run_required(QUORLOG, "append", "--servers", cluster.servers, "--file", "scans.txt")
    wait_until(lambda: all(voter.get_status()["archive"]["local_start_offset"] > REPLAY_EVENT_COUNT for voter in cluster.voters),
               "the voters to remove the first events")
    # The voters' own checks read later objects.
    replayed_keys, lock, counts = bucket.list_log_objects()[:5], threading.Lock(), [0]

    def delay_read(operation, key):
        if operation == "get" and key in replayed_keys:
            with lock:
                counts.append(counts[-1] + 1)
            time.sleep(0.2)
            with lock:
                counts.append(counts[-1] - 1)

    bucket.select_fault = delay_read
    output = run_required("kcat", "-C", "-q", "-b", cluster.gateways[0].kafka_address, "-t", "events", "-o", "beginning", "-c", REPLAY_EVENT_COUNT)
    expect(output.split() == events[:REPLAY_EVENT_COUNT], "kcat got other events")
    expect(max(counts) >= MIN_PARALLEL_READS, f"at most {max(counts)} reads of the bucket were in flight")
    return f"up to {max(counts)} reads of the bucket were in flight"


run_case(check_kafka_replay_reads_ahead)
