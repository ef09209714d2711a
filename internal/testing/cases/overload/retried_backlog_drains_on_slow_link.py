#!/usr/bin/env -S python3 -B
"""Steps: one default Go client appends 500 events a second for 12 s, over a link that carries about 650. Each call has a deadline of 750 ms, and is
retried under the same request ID with a backoff of up to 1 s. All voters are paused for 9 s, so the backlog's retries exceed the link's rate.
Expected: the backlog drains once the voters run again. With CONTROL=1 there is no pause."""
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, poll_until, run_case, signal_members, start_process, wait_until
from lib_user import SLOW_LINK_GROUP_ID, limit_link_rate

LOAD_SECONDS, PAUSE_SECONDS, DRAIN_SECONDS = 12, 9, 60


def read_progress():
    """Return the acknowledged count, the pending count and the last error."""
    acknowledged_count, pending_count, last_error = (Path("load.log").read_text().split("\n")[-2:-1] or ["0 0 none"])[0].split(" ", 2)
    return int(acknowledged_count), int(pending_count), last_error


def check_backlog_drains():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    limit_link_rate("2mbit")
    start_process("load.log", "bin/retrying_backlog", "-servers", gateway.address, "-rate", 500, "-duration", f"{LOAD_SECONDS}s", group=SLOW_LINK_GROUP_ID)
    wait_until(lambda: read_progress()[0] > 0, "the first receipt")
    if not IS_CONTROL:
        signal_members(cluster.voters, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    signal_members(cluster.voters, signal.SIGCONT)
    time.sleep(LOAD_SECONDS - PAUSE_SECONDS + 1)
    count_at_load_end = read_progress()[0]
    poll_until(lambda: read_progress()[1] == 0, DRAIN_SECONDS)
    acknowledged_count, pending_count, last_error = read_progress()
    expect(pending_count == 0, f"{pending_count} events are pending, and {acknowledged_count - count_at_load_end} were acknowledged in the {DRAIN_SECONDS} s after "
                               f"the load ended; the last error is {last_error}")
    return f"all {acknowledged_count} events are acknowledged"


run_case(check_backlog_drains, go_programs=["retrying_backlog"])
