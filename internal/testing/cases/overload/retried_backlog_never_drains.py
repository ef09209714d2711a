#!/usr/bin/env -S python3 -B
"""Steps: one default Go client appends 20,000 events a second for 15 s, as a sorting hub does. Each call has a deadline of 750 ms, and is retried under the same
request ID with a backoff of up to 1 s. All voters are paused for 5 s. All processes share 8 CPUs.
Expected: the backlog drains once the voters run again. With CONTROL=1 there is no pause."""
import os
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, poll_until, require, run_case, signal_members, start_process

LOAD_SECONDS, DRAIN_SECONDS = 15, 60


def read_progress():
    """Return the acknowledged count, the pending count and the last error."""
    acknowledged_count, pending_count, last_error = Path("load.log").read_text().splitlines()[-1].split(" ", 2)
    return int(acknowledged_count), int(pending_count), last_error


def check_backlog_drains():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
    cluster = Cluster()
    gateways = [cluster.add_member("gateway", f"gateway-{number}") for number in range(1, 4)]
    cluster.start_until_ready()
    start_process("load.log", "bin/retrying_backlog", "-servers", gateways[0].address, "-rate", 20_000, "-duration", f"{LOAD_SECONDS}s")
    time.sleep(3.5)
    require(read_progress()[0] > 50_000, f"the cluster does not carry the load before the pause: {read_progress()}")
    if not IS_CONTROL:
        signal_members(cluster.voters, signal.SIGSTOP)
    time.sleep(5)
    signal_members(cluster.voters, signal.SIGCONT)
    time.sleep(LOAD_SECONDS - 7)
    count_at_load_end = read_progress()[0]
    poll_until(lambda: read_progress()[1] == 0, DRAIN_SECONDS)
    acknowledged_count, pending_count, last_error = read_progress()
    is_cluster_serving = bool(gateways[1].try_append(5))
    expect(pending_count == 0, f"{pending_count} events are pending, and {acknowledged_count - count_at_load_end} were acknowledged in the {DRAIN_SECONDS} s after "
                               f"the load ended; another client can append: {is_cluster_serving}; the last error is {last_error}")
    return f"all {acknowledged_count} events are acknowledged"


run_case(check_backlog_drains, go_programs=["retrying_backlog"])
