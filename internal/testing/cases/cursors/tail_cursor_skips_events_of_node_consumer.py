#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --cursor billing | node consumer.mjs`, where the consumer is the usual `for await (const line of
readline.createInterface(...))` loop with 10 ms of asynchronous work for each line. The process group gets SIGTERM, as from systemd.
The same pipeline then runs again. Needs node on PATH.
Expected: no event is skipped ("A consumer that buffers its input and exits therefore misses nothing, and gets up to 64 KiB again").
With CONTROL=1 the consumer is a Python `for line in sys.stdin` loop, which reads only when its buffer is empty."""
import os
import shutil
import signal
import sys
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, is_cursor_on_pipe_refused, poll_until, require, run_case, start_process, wait_until
from lib_user import append_scans, create_scans, get_cursor_offset

NODE_CONSUMER = """import { appendFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
for await (const line of createInterface({ input: process.stdin })) {
  if (process.argv[2] > 0) await setTimeout(Number(process.argv[2]));
  appendFileSync("processed", line + "\\n");
}"""
PYTHON_CONSUMER = """import sys, time
for line in sys.stdin:
    time.sleep(int(sys.argv[1]) / 1000)
    with open("processed", "a") as output:
        output.write(line)"""


def start_pipeline(cluster, processing_ms):
    consumer = f"{sys.executable} consumer.py" if IS_CONTROL else "node consumer.mjs"
    script = f'trap : TERM; "$QUORLOG" tail --servers {cluster.servers} --cursor billing | {consumer} {processing_ms}'
    return start_process("pipeline.log", "bash", "-c", script, start_new_session=True)


def read_processed():
    return set(Path("processed").read_text().splitlines())


def check_no_event_is_skipped():
    require(shutil.which("node"), "node is not on PATH")
    cluster, scans = Cluster().start_until_ready(), create_scans(5000)
    append_scans(cluster, scans)
    if is_cursor_on_pipe_refused(cluster):
        return "tail --cursor refuses a pipe"
    Path("consumer.mjs").write_text(NODE_CONSUMER)
    Path("consumer.py").write_text(PYTHON_CONSUMER)
    Path("processed").touch()
    pipeline = start_pipeline(cluster, processing_ms=10)
    wait_until(lambda: len(read_processed()) >= 100, "the consumer to process 100 events")
    os.killpg(pipeline.pid, signal.SIGTERM)
    pipeline.wait(30)
    processed_count, next_offset = len(read_processed()), get_cursor_offset(cluster, "billing")
    start_pipeline(cluster, processing_ms=0)
    poll_until(lambda: scans[-1] in read_processed(), 20)
    skipped_count = len(set(scans) - read_processed())
    expect(skipped_count == 0, f"{skipped_count} of {len(scans)} events were skipped; after SIGTERM the consumer had processed "
                               f"{processed_count} and next_offset was {next_offset}")
    return f"0 of {len(scans)} events were skipped"


run_case(check_no_event_is_skipped)
