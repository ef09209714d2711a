#!/usr/bin/env -S python3 -B
"""Steps: for about 3 s, reads of the last segment fail with EIO on all five voters, as during a short outage of shared storage, and a client reads an old
event. No stored byte changes. After the errors have ended, the leader is killed.
Expected: the event is readable again within 10 s, and appends resume after the kill.
Control: no read fails. VOTER_COUNT=1 uses a single voter, without the kill. It needs strace."""
import os
import signal
import threading
import time

from harness import IS_CONTROL, Cluster, expect, list_warnings, poll_until, require, run_case, start_process, stop_members, stop_processes
from lib_known import set_voter_count

QUERY = "from=3&limit=1"


def start_read_errors(voter):
    injection = [] if IS_CONTROL else ["-e", "inject=pread64:error=EIO"]
    segment_path = max((voter.data_directory / "log").glob("*.seg"))
    return start_process("strace.log", "strace", "-f", "-qq", "-p", voter.process.pid, "-P", segment_path, "-e", "trace=pread64", *injection)


def check_service_resumes():
    cluster = set_voter_count(Cluster(voter_flags=["--tail-size", "1MiB"]), int(os.environ.get("VOTER_COUNT", 5))).start_until_ready()
    for index in range(40):
        cluster.voters[0].append_events(f"event-{index}", 1, os.urandom(200 << 10))
    stop_members(cluster.voters, signal.SIGTERM)  # The restart empties the caches.
    leader = cluster.start_until_ready().find_leader()
    time.sleep(3)  # The scrubber completes its first pass.
    tracers = list(map(start_read_errors, cluster.voters))
    time.sleep(1)
    threading.Thread(target=leader.read_events, args=[QUERY], daemon=True).start()
    time.sleep(2.5)
    stop_processes(tracers, signal.SIGTERM)
    require(IS_CONTROL or "INJECTED" in open("strace.log").read(), "no read failed")
    is_readable = bool(poll_until(lambda: leader.read_events(QUERY), 10))
    warnings, survivors = list_warnings(cluster.voters), [voter for voter in cluster.voters if voter is not leader]
    if survivors:
        stop_members([leader])
    is_appendable = bool((survivors or [leader])[0].try_append(15))
    expect(is_readable and is_appendable, f"after the read errors ended, offset 3 is readable: {is_readable}; an append is acknowledged within 15 s: "
           f"{is_appendable}; warnings: {warnings}")
    return "reads and appends resumed"


run_case(check_service_resumes)
