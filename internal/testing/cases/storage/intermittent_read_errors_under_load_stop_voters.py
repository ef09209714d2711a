#!/usr/bin/env -S python3 -B
"""Steps: a producer appends, and a reader reads old events. For 20 s, every fourth read of the last segment fails with EIO on each voter, as with an unreliable
path to shared storage. Every write succeeds, and no stored byte changes.
Expected: no voter exits, and appends and reads work within 15 s after the errors have ended.
Control: no read fails. AFFECTED_COUNT limits the errors to that many voters, starting with the leader. It needs strace."""
import os
import random
import signal
import threading
import time

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, require, run_case, start_process, stop_processes

EVENT_COUNT, FAULT_SECONDS = 40, 20


def start_read_errors(voter):
    injection = [] if IS_CONTROL else ["-e", f"inject=pread64:error=EIO:when={os.environ.get('FAILING_READS', '4+4')}"]
    segment_path = max((voter.data_directory / "log").glob("*.seg"))
    return start_process("strace.log", "strace", "-f", "-qq", "-p", voter.process.pid, "-P", segment_path, "-e", "trace=pread64", *injection)


def check_voters_keep_running():
    cluster = Cluster(voter_flags=["--tail-size", "1MiB", "--compression", "none"])
    gateway = cluster.add_member("gateway")
    leader = cluster.start_until_ready().find_leader()
    for index in range(EVENT_COUNT):
        leader.append_events(f"old-{index}", 1, os.urandom(100 << 10))
    affected = sorted(cluster.voters, key=lambda voter: voter is not leader)[:int(os.environ.get("AFFECTED_COUNT", 5))]
    tracers, end_time = list(map(start_read_errors, affected)), time.monotonic() + FAULT_SECONDS

    def read_old_events(voter):
        while time.monotonic() < end_time:
            voter.read_events(f"from={random.randrange(EVENT_COUNT // 2)}&limit=1")
            time.sleep(0.05)
    for voter in affected:
        threading.Thread(target=read_old_events, args=[voter], daemon=True).start()
    acknowledged, receipt_times = {}, [time.monotonic()]
    while time.monotonic() < end_time:
        if receipt := gateway.try_append(1):
            acknowledged |= receipt
            receipt_times.append(time.monotonic())
        time.sleep(0.04)
    gap_seconds = max(later - earlier for earlier, later in zip(receipt_times, [*receipt_times[1:], time.monotonic()]))
    stop_processes(tracers, signal.SIGTERM)
    require(IS_CONTROL or "INJECTED" in open("strace.log").read(), "no read failed")
    exit_messages = [voter.get_exit_message() for voter in cluster.voters if voter.process.poll() is not None]
    is_appendable = bool(gateway.try_append(10))
    expect(not exit_messages and is_appendable, f"{len(exit_messages)} voters exited: {exit_messages[:1]}; an append is acknowledged after the errors: "
                                                f"{is_appendable}; longest time without a receipt during them: {gap_seconds:.1f} s")
    expect(poll_until(lambda: not list_warnings(cluster.voters), 15), f"warnings: {list_warnings(cluster.voters)}")
    for offset, request_id in list(acknowledged.items())[::10]:
        expect((events := gateway.read_events(f"from={offset}&limit=1")) and events[0]["request_id"] == request_id, f"offset {offset} holds {events}")
    return f"no voter exited; {len(acknowledged)} receipts; longest time without one: {gap_seconds:.1f} s"


run_case(check_voters_keep_running)
