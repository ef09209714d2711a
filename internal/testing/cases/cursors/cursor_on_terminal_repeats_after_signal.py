#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --cursor` prints a backlog to a terminal (`ssh -t`, `docker run -t`) that takes about 60 KB/s, and gets SIGTERM. It exits with 0.
Expected (docs/cli.md, cursors): it saves "when it ends for ... a signal", and only SIGKILL or a crash repeats events, so the cursor follows the last printed event.
CONTROL=1 lets the terminal read at full speed after the signal."""
import contextlib
import os
import pty
import signal
import subprocess
import time
import tty

from harness import IS_CONTROL, QUORLOG, expect, require, run_case
from lib_kafka import append_lines, create_cluster


def check_cursor():
    cluster = create_cluster(1, 1).start_until_ready()
    append_lines(cluster, "payments", [f"payment-{index:06}-{'x' * 50}" for index in range(60000)])
    master, slave = pty.openpty()
    tty.setraw(slave)
    tail = subprocess.Popen([QUORLOG, "tail", "--servers", cluster.servers, "--cursor", "billing"], stdout=slave, stderr=subprocess.PIPE, text=True)
    os.close(slave)
    output = b""
    while len(output) < 10000:
        output += os.read(master, 2048)
    tail.send_signal(signal.SIGTERM)
    with contextlib.suppress(OSError):  # EIO follows the exit.
        while chunk := os.read(master, 2048):
            output += chunk
            time.sleep(0 if IS_CONTROL else 0.03)
    line_count, next_offset = output.count(b"\n"), cluster.voters[0].get_json("/v1/cursors/billing").get("next_offset")
    require(next_offset is not None, "the cursor is missing")
    summary = f"tail printed {line_count} events and exited with {tail.wait()} and {tail.stderr.read()!r}; the cursor is at {next_offset}"
    expect(next_offset == line_count, summary)
    return summary


run_case(check_cursor)
