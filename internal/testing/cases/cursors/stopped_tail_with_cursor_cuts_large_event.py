#!/usr/bin/env -S python3 -B
"""Steps: `tail --cursor --save-on-read` writes an event of 100,000 bytes to a pipe whose consumer is busy, and gets SIGTERM.
Expected: the pipe has only whole events, or the command exits with an error, as it does without --cursor.
With CONTROL=1 the command has no cursor."""
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case
from lib_kafka import append_lines


def check_cut_event_is_reported():
    cluster = Cluster().start_until_ready()
    append_lines(cluster, "payments", ["x" * 100_000] * 3)
    flags = [] if IS_CONTROL else ["--cursor", "billing", "--save-on-read"]
    tail = subprocess.Popen([QUORLOG, "tail", "--servers", cluster.servers, "--from", "0", *flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    time.sleep(2)
    tail.terminate()
    time.sleep(2 if not IS_CONTROL else 7)
    output, errors = tail.communicate(timeout=20)
    partial_bytes = len(output.rpartition(b"\n")[2])
    summary = f"tail exited with {tail.returncode} and {errors!r}, and its output ends with a partial event of {partial_bytes} bytes"
    expect(tail.returncode or not partial_bytes, summary)
    return summary


run_case(check_cut_event_is_reported)
