#!/usr/bin/env -S python3 -B
"""Steps: `quorlog read | CONSUMER`, with a consumer that takes 5 ms for each line after line 25,000, gets SIGTERM (only `read` does). The consumer drains the pipe.
The user then runs the printed "To resume, pass --from N".
Expected (docs/cli.md, read and tail): "Neither skips or repeats an event", so both runs together print each of the 60,000 events once.
CONTROL=1 lets the consumer drain the pipe at full speed after the signal."""
import re
import signal
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, expect, require, run_case
from lib_kafka import append_lines, create_cluster, run_cli


def check_resume():
    cluster = create_cluster(1, 1).start_until_ready()
    expected = [f"payment-{index:06}-{'x' * 50}" for index in range(60000)]
    append_lines(cluster, "payments", expected)
    reader = subprocess.Popen([QUORLOG, "read", "--servers", cluster.servers], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    lines = []
    for line in reader.stdout:
        lines.append(line.rstrip("\n"))
        if len(lines) == 25000:
            time.sleep(0.2)
            reader.send_signal(signal.SIGTERM)
        if len(lines) >= 25000 and not IS_CONTROL:
            time.sleep(0.005)
    message = reader.stderr.read()
    hint = re.search(r"--from (\d+)", message)
    require(hint, f"read exited with {reader.wait()} and no hint after {len(lines)} lines: {message}")
    actual = lines + run_cli(cluster, "read", "--from", hint[1]).splitlines()
    expect(actual == expected, f"read printed {len(lines)} events and then {message!r}; the resumed run repeats {len(actual) - len(expected)} events")
    return f"resumed at {hint[1]} without a repeat"


run_case(check_resume)
