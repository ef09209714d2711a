#!/usr/bin/env -S python3 -B
"""Steps: for 80 s under load, strace makes the file system calls of two members at a time fail for 2 s, with EROFS, EMFILE, EIO,
ENOSPC, EDQUOT and other errors. A member that exits is restarted. SEED selects the faults.
Expected: every member then serves every acknowledged event, a resend is a duplicate, a tail has no gap, and
`verify` and a restore from the archive succeed."""
import os
import random
import signal
import time

from harness import (QUORLOG, Cluster, are_ready, create_archive_flags, expect, list_warnings, poll_until, run_case, run_command, run_restore,
                     start_process, stop_members)
from lib_reports import EventSource, Producer, expect_log, send_appends

ERRORS_BY_CALLS = {
    "openat": "EMFILE ENFILE ENOMEM EIO EACCES", "pwrite64": "EIO EROFS ENOSPC EDQUOT", "pread64": "EIO ENOMEM",
    "fdatasync,fsync": "EIO ENOSPC EROFS", "fsync": "EIO ENOSPC", "renameat,renameat2": "EIO EROFS ENOSPC", "unlinkat": "EIO EROFS",
    "fallocate,ftruncate": "EIO ENOSPC EDQUOT EROFS", "getdents64,fstat,newfstatat": "EIO ESTALE",
}
generator = random.Random(int(os.environ.get("SEED", 1)))


def inject_errors(member):
    calls = generator.choice(list(ERRORS_BY_CALLS))
    rule = f"inject={calls}:error={generator.choice(ERRORS_BY_CALLS[calls].split())}:when={generator.randint(1, 6)}+{generator.choice([1, 2, 5, 1000])}"
    return start_process("strace.log", "strace", "-f", "-qq", "-o", "/dev/null", "-p", member.process.pid, "-e", f"trace={calls}", "-e", rule)


def check_failing_system_calls():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "2MiB", "--tail-size", "1MiB"])
    gateway, follower = cluster.add_member("gateway"), cluster.add_member("follower")
    follower.flags = ["--cache-size", "4MiB", "--tail-size", "1MiB"]
    cluster.start_until_ready()
    producer, tail = Producer([gateway, *cluster.voters], interval_seconds=0.05), EventSource([follower, gateway], "from=0")
    poll_until(lambda: producer.acknowledged, 10)
    end_time, fault_count, exit_count = time.monotonic() + 80, 0, 0

    def restart_exited_members():
        nonlocal exit_count
        for member in cluster.members:
            if member.process.poll() is not None:
                expect("panic:" not in member.log_path.read_text(), f"{member.name} panicked")
                exit_count += 1
                member.start_process()
        return are_ready(cluster.members)

    while time.monotonic() < end_time:
        members = generator.sample([*cluster.voters, follower], 2)
        tracers, fault_end_time, fault_count = list(map(inject_errors, members)), time.monotonic() + 2, fault_count + 2
        while time.monotonic() < fault_end_time:
            offset, request_id = random.choice(list(producer.acknowledged.items()))
            random.choice(members).send_request(f"/v1/events?limit=5&from={offset}")
            result = send_appends(gateway, [request_id], producer.size).get(request_id, {})
            expect(result.get("offset", offset) == offset, f"a resend of {request_id}, which is at {offset}, got {result}")
            time.sleep(0.1)
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
        time.sleep(0.3)
        expect(poll_until(restart_exited_members, 30), f"not all members recovered: {list_warnings(cluster.members)}")
    acknowledged = producer.stop()
    event_count = max(expect_log(member, acknowledged, "after the faults") for member in cluster.members)
    expect(poll_until(lambda: tail.offsets == list(range(event_count)), 20), f"the tail has {len(tail.offsets)} of {event_count} events")
    expect(poll_until(lambda: cluster.get_archive_end_offset() == event_count, 40), "the archive is incomplete")
    stop_members(cluster.members, signal.SIGTERM)
    for result in [*(run_command(QUORLOG, "verify", "--data-dir", voter.data_directory) for voter in cluster.voters),
                   run_restore("--archive", "archive", "--data-dir", "restored", accepts_unproven=False)]:
        expect(result.returncode == 0, f"{result.args} failed: {result.stderr}")
    return f"{fault_count} faults, {exit_count} exits, {event_count} events"


run_case(check_failing_system_calls)
