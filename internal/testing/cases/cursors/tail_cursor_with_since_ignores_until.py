#!/usr/bin/env -S python3 -B
"""Steps: on an idle log, `quorlog tail --cursor shift --since T+2s --until T+4s` creates a new cursor for a period in the near future.
Expected: the command exits 0 soon after T+4s, as it does without --cursor (a future end time is reached at that time,
also on an idle log). With CONTROL=1 the command has no --cursor."""
from datetime import datetime, timedelta, timezone

from harness import IS_CONTROL, QUORLOG, Cluster, expect, poll_until, run_case, start_process


def format_future_time(delay_seconds):
    return (datetime.now(timezone.utc) + timedelta(seconds=delay_seconds)).isoformat()


def check_tail_exits_at_until():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("scan", 3)
    tail = start_process("tail.log", QUORLOG, "tail", "--servers", cluster.servers, *([] if IS_CONTROL else ["--cursor", "shift"]),
                         "--since", format_future_time(2), "--until", format_future_time(4))
    expect(poll_until(lambda: tail.poll() is not None, 34), "tail was still running 30 s after --until")
    expect(tail.returncode == 0, f"tail exited with {tail.returncode}")
    return "tail exited with 0"


run_case(check_tail_exits_at_until)
