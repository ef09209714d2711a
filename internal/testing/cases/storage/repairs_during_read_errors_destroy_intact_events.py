#!/usr/bin/env -S python3 -B
"""Steps: on one voter at a time, every fourth read of the first segment fails with EIO for 8 s, as with an unreliable storage path, while a client reads
the first events. Every write succeeds, and the fault changes no stored byte. The next turn starts when all voters are ready and report no damage, or after 10 s.
Expected: every acknowledged event is readable after a restart of all voters, and no repair has destroyed an intact copy.
Control: no read fails. With SEALED=1 the segment is not the last one. It needs strace."""
import os
import random
import signal
import time

from harness import (IS_CONTROL, Cluster, are_ready, expect, list_warnings, poll_until, run_case, start_members, start_process, stop_members,
                     stop_processes)

EVENT_COUNT, READ_EVENT_COUNT, EVENT_BYTES, FAULT_SECONDS = 150, 40, 200 << 10, 8


def find_first_segment(voter):
    return min((voter.data_directory / "log").glob("*.seg"))


def read_during_read_errors(voter):
    injection = [] if IS_CONTROL else ["-e", "inject=pread64:error=EIO:when=4+4"]
    tracer = start_process("strace.log", "strace", "-f", "-qq", "-p", voter.process.pid, "-P", find_first_segment(voter), "-e", "trace=pread64", *injection)
    end_time = time.monotonic() + FAULT_SECONDS
    while time.monotonic() < end_time:
        voter.read_events(f"from={random.randrange(READ_EVENT_COUNT)}&limit=1")
    stop_processes([tracer], signal.SIGTERM)


def check_events_survive():
    cluster = Cluster(voter_flags=["--tail-size", "1MiB", "--compression", "none"]).start_until_ready()
    leader, payloads = cluster.find_leader(), [os.urandom(EVENT_BYTES) for _ in range(EVENT_COUNT)]
    for index, payload in enumerate(payloads):
        leader.append_events(f"payment-{index}", 1, payload)
    for index in range(40 if os.environ.get("SEALED") else 0):
        leader.append_events(f"filler-{index}", 1, os.urandom(1000 << 10))
    time.sleep(2)
    for voter in cluster.voters:
        read_during_read_errors(voter)
        poll_until(lambda: are_ready(cluster.voters) and not list_warnings(cluster.voters), 60)
    stop_members(cluster.voters, signal.SIGTERM)
    segments = [find_first_segment(voter).read_bytes() for voter in cluster.voters]
    intact_counts = [sum(payload in segment for payload in payloads) for segment in segments]
    missing = [offset for offset, payload in enumerate(payloads) if not any(payload in segment for segment in segments)]
    start_members(cluster.voters)
    is_ready = poll_until(lambda: are_ready(cluster.voters), 60)
    unreadable = next((offset for offset in missing or range(EVENT_COUNT) if not leader.read_events(f"from={offset}&limit=1")), None)
    expect(unreadable is None, f"offset {unreadable} is unreadable; {len(missing)} of {EVENT_COUNT} acknowledged events are intact on no disk; "
           f"intact events on each disk: {intact_counts}; ready: {is_ready}; warnings: {list_warnings([leader])}")
    expect(min(intact_counts) == EVENT_COUNT, f"every event has a copy, but repairs destroyed others; intact events on each disk: {intact_counts}")
    return "all events are intact on every disk"


run_case(check_events_survive)
