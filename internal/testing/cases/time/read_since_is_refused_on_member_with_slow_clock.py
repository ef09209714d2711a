#!/usr/bin/env -S python3 -B
"""Steps: a gateway's wall clock is 10 s behind; the voters' clocks are correct. An event is appended, and a reader long-polls through that
gateway with since= the event's own timestamp and wait=2s.
Expected: a wrong clock only delays answers, so the page has the stored event, or the error is retryable.
Control: the gateway's clock is correct."""
import ctypes
import platform
import signal
import struct
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, require, run_case, wait_until


def find_vdso_range(pid):
    line = next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if line.endswith("[vdso]"))
    return [int(address, 16) for address in line.split()[0].split("-")]


def set_clock_offset(process, offset_seconds):
    """Shift CLOCK_REALTIME for process only, as leader_clock_step.py does."""
    own_entry = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    start, end = find_vdso_range(process.pid)
    entry, stub = start + own_entry - find_vdso_range("self")[0], end - 32
    code = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3"
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: all(") T " in path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/stat")), "SIGSTOP")
    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        for address, data in ((stub, code), (entry, b"\xe9" + struct.pack("<i", stub - entry - 5))):
            memory.seek(address)
            memory.write(data)
    process.send_signal(signal.SIGCONT)


def check_stored_event_is_served():
    require(platform.machine() == "x86_64", f"the clock patch needs x86_64, not {platform.machine()}")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    set_clock_offset(gateway.process, 0 if IS_CONTROL else -10)
    gateway.append_events("scan", 1)
    timestamp = wait_until(gateway.read_events, "the event")[0]["timestamp"]
    status_code, body = gateway.send_request(f"/v1/events?since={timestamp}&wait=2s")
    expect(status_code == 200 and b"scan-0" in body or status_code == 503, f"since={timestamp}, the timestamp of a stored event, gets {status_code} {body}")
    return "the page has the stored event"


run_case(check_stored_event_is_served)
