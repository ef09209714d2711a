#!/usr/bin/env -S python3 -B
"""Steps: `quorlog dev` gets SIGKILL and is started again at once, 15 times.
Expected: each start becomes ready. With CONTROL=1 it gets SIGTERM."""
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, expect, get_last_line, run_case, run_command, start_process, stop_processes, wait_until

START_COUNT = 15


def check_each_start_succeeds():
    for index in range(START_COUNT):
        dev = start_process("dev.log", QUORLOG, "dev")
        wait_until(lambda: dev.poll() is not None or run_command(QUORLOG, "append", "--timeout", "1s", "scan").returncode == 0, "dev to serve or exit")
        expect(dev.poll() is None, f"start {index + 1} failed: {get_last_line(Path('dev.log').read_text())}")
        stop_processes([dev], signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    return f"all {START_COUNT} starts succeeded"


run_case(check_each_start_succeeds)
