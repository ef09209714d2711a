#!/usr/bin/env -S python3 -B
"""Steps: `tail --cursor NAME --save-on-read --topic refunds` runs into a pipe, and its consumer has read everything. Only other topics get events afterwards.
An operator prunes the cursors that are at or before a later time. Another refund is then appended.
Expected: the cursor of the running, caught-up consumer is kept, and the tail keeps running.
With CONTROL=1 the tail writes to a file."""
import datetime
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_required, start_process, wait_until

CURSOR_NAME = "refunds-3f2b8c1e-5a4d-4e6f-9b7a-0c1d2e3f4a5b"


def check_cursor_is_kept():
    cluster = Cluster().start_until_ready()

    def append_lines(topic, lines):
        run_required(QUORLOG, "append", "--servers", cluster.servers, "--topic", topic, input=lines)

    append_lines("refunds", "refund-0\nrefund-1\n")
    with open("output", "w") as output_file:
        tail = start_process("tail.log", QUORLOG, "tail", "--servers", cluster.servers, "--cursor", CURSOR_NAME, "--save-on-read", "--topic", "refunds",
                             stdout=output_file if IS_CONTROL else subprocess.PIPE)
        if not IS_CONTROL:
            start_process("consumer.log", "sh", "-c", 'while read -r line; do echo "$line"; done', stdin=tail.stdout, stdout=output_file)
    wait_until(lambda: "refund-1" in Path("output").read_text(), "the consumer to process both refunds")
    append_lines("scans", "scan\n" * 1000)
    time.sleep(1)
    prune_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    append_lines("scans", "scan\n" * 1000)
    time.sleep(4)
    cursor = cluster.voters[0].get_json(f"/v1/cursors/{CURSOR_NAME}")
    pruned = run_required(QUORLOG, "cursors", "prune", prune_time, "--yes", "--servers", cluster.servers)
    append_lines("refunds", "refund-2\n")
    time.sleep(3)
    summary = f"the cursor was {cursor}; prune printed {pruned!r}; the tail has exit code {tail.poll()}: {Path('tail.log').read_text()}"
    expect(tail.poll() is None, summary)
    return summary


run_case(check_cursor_is_kept)
