#!/usr/bin/env -S python3 -B
"""Steps: `quorlog read --topic payments --format jsonl | quorlog append --input-format jsonl` copies a topic to a second cluster. Each
append has 7 events, all in that topic, so the filter selects only whole appends. The link to the source has 4 Mbit/s, and fails just
after the first page. When it is back, the same pipeline runs again.
Expected: the second cluster never has a part of an append, and the second run completes the copy.
With CONTROL=1 `read` has no --topic, and the link fails at the same point."""
import base64
import collections
import json
import os
import subprocess
from pathlib import Path

from harness import (IS_CONTROL, QUORLOG, Cluster, drop_packets, expect, require, run_case, run_required, start_process,
                     stop_dropping_packets, wait_until)
from lib_user import SLOW_LINK_GROUP_ID, limit_link_rate

APPEND_COUNT, EVENTS_PER_APPEND = 1000, 7


def start_pipeline(source, target, **reader_options):
    reader = start_process("read.log", QUORLOG, "read", "--servers", source.servers, "--format", "jsonl",
                           *([] if IS_CONTROL else ["--topic", "payments"]), stdout=subprocess.PIPE, **reader_options)
    with reader.stdout:
        return start_process("append.log", QUORLOG, "append", "--servers", target.servers, "--input-format", "jsonl", stdin=reader.stdout)


def count_events_by_request_id(cluster):
    return collections.Counter(json.loads(line)["request_id"] for line in run_required(QUORLOG, "read", "--servers", cluster.servers, "--format", "jsonl").splitlines())


def check_appends_stay_atomic():
    source, target = Cluster("source").start_until_ready(), Cluster("target").start_until_ready()
    lines = [json.dumps({"request_id": f"invoice-{index}", "events": [{"topic": "payments", "data_text": base64.b64encode(os.urandom(750)).decode()}
                                                                      for _ in range(EVENTS_PER_APPEND)]}) for index in range(APPEND_COUNT)]
    status_code, body = source.voters[0].send_request("/v1/appends", "\n".join(lines).encode())
    require(status_code == 200 and b"code" not in body, f"/v1/appends answered {status_code}: {body[:200]}")
    limit_link_rate("4mbit")
    first_run = start_pipeline(source, target, group=SLOW_LINK_GROUP_ID)
    wait_until(lambda: target.voters[0].get_status().get("end_offset"), "the first page to be copied")
    drop_packets("ct mark 1")
    first_run.wait(60)
    stop_dropping_packets()
    second_run = start_pipeline(source, target)
    second_run.wait(60)
    counts = count_events_by_request_id(target)
    partial_appends = {request_id: count for request_id, count in counts.items() if count != EVENTS_PER_APPEND}
    summary = f"append exited with {first_run.returncode} and then {second_run.returncode}; the target has {len(counts)} of {APPEND_COUNT} appends"
    expect(not partial_appends and len(counts) == APPEND_COUNT,
           f"{summary}, of which {partial_appends} has fewer than {EVENTS_PER_APPEND} events: {Path('append.log').read_text()[:250]}")
    return summary


run_case(check_appends_stay_atomic)
