"""Shared code of the cases in which a Go client retries cancelled calls over a slow link."""
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, poll_until, signal_members, start_process, wait_until
from lib_user import SLOW_LINK_GROUP_ID, limit_link_rate

LOAD_SECONDS, PAUSE_SECONDS, DRAIN_SECONDS = 12, 9, 45


def read_progress():
    """Return the acknowledged count, the pending count and the last error."""
    acknowledged_count, pending_count, last_error = (Path("load.log").read_text().split("\n")[-2:-1] or ["0 0 none"])[0].split(" ", 2)
    return int(acknowledged_count), int(pending_count), last_error


def check_backlog_drains(*load_flags):
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    limit_link_rate("2mbit")
    start_process("load.log", "bin/retrying_backlog", "-hide-deadline", *load_flags, "-servers", gateway.address, "-rate", 500, "-duration", f"{LOAD_SECONDS}s", group=SLOW_LINK_GROUP_ID)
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
