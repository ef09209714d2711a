#!/usr/bin/env -S python3 -B
"""Steps: the voters' disks take 50 ms for each fdatasync (injected with strace), under 1,000 appends a second. Ten workers start one
after another with `quorlog tail --cursor NEW --since NOW --limit 1`, where NOW is the time just before the command starts.
With CONTROL=1 they have no --cursor.
Expected: a new cursor starts "at the first event at or after" --since, so no printed event has an earlier timestamp."""
import json
import time
from datetime import datetime, timezone

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_with_output_file, start_process
from lib_reads import create_slow_disk_wrapper

WORKER_COUNT = 10


def check_no_event_precedes_since():
    cluster, wrapper = Cluster(), create_slow_disk_wrapper(50_000)
    for voter in cluster.voters:
        voter.executable = wrapper
    cluster.start_until_ready()
    start_process("bench.log", QUORLOG, "bench", "--servers", cluster.servers, "--rate", 1000, "--duration", "60s")
    time.sleep(2)
    early_events = []
    for index in range(WORKER_COUNT):
        since = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f000Z")  # The fixed width of the log's timestamps.
        cursor_flags = [] if IS_CONTROL else ["--cursor", f"worker-{index}"]
        event = json.loads(run_with_output_file(QUORLOG, "tail", "--servers", cluster.servers, "--since", since, "--limit", 1, "--format", "jsonl", *cursor_flags))
        if event["timestamp"] < since:
            early_events.append(f"offset {event['offset']} at {event['timestamp']} for --since {since}")
    expect(not early_events, f"{len(early_events)} of {WORKER_COUNT} workers printed an event from before --since, such as {early_events[:1]}")
    return f"0 of {WORKER_COUNT} workers printed an event from before --since"


run_case(check_no_event_precedes_since)
