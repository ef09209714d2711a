#!/usr/bin/env -S python3 -B
"""Steps: start a single voter on loopback up to 400 times, and kill it once it has logged its first line.
Expected: its peak resident memory stays below 200 MiB, because a voter on loopback does not prefault its heap.
Control: GOGC=100, which disables the ballast."""
import os
import re
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, run_case, stop_members
from lib_known import set_voter_count


def check_peak_memory():
    if IS_CONTROL:
        os.environ["GOGC"] = "100"
    voter = set_voter_count(Cluster(), 1).voters[0]
    deadline, start_count = time.monotonic() + 35, 0
    while start_count < 400 and time.monotonic() < deadline:
        start_count += 1
        voter.log_path.write_text("")
        start_time = time.monotonic()
        voter.start_process()
        while not voter.log_path.stat().st_size:
            time.sleep(0.005)
        peak_mebibytes = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{voter.process.pid}/status").read_text())[1]) >> 10
        stop_members([voter], signal.SIGKILL)
        expect(peak_mebibytes < 200, f"start {start_count} had {peak_mebibytes} MiB resident, and took {time.monotonic() - start_time:.1f} s until its first log line")
    return f"{start_count} starts stayed below 200 MiB"


run_case(check_peak_memory)
