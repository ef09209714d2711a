#!/usr/bin/env -S python3 -B
"""Steps: on a healthy cluster with a follower, a gateway serves one read when the log has 100,000 events. 50,000 more are appended
through that gateway, and the log then stays idle for 10 s, so every voter and the follower have all events.
`quorlog read --servers GATEWAY --consistency follower` then runs. With CONTROL=1 the gateway has served no earlier read.
Expected: it prints 150,000 events. `read` prints "through the end that the log had at its start", and with
--consistency follower "what a follower has" (docs/cli.md). No member lags here."""
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_required, wait_until
from lib_reads import append_lines


def append_readings(gateway, prefix, append_count):
    for index in range(append_count):
        append_lines(gateway, [(f"{prefix}-{index}", [{"data_text": "scan"}] * 10_000)])


def check_read_prints_whole_log():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.add_member("follower")
    cluster.start_until_ready()
    append_readings(gateway, "monday", 10)
    if not IS_CONTROL:
        require(gateway.read_events("limit=1"), "the first read failed")
    append_readings(gateway, "tuesday", 5)
    wait_until(lambda: all(member.get_status().get("end_offset") == 150_000 for member in cluster.members), "all members to report end_offset 150000")
    time.sleep(10)
    event_count = len(run_required(QUORLOG, "read", "--servers", gateway.address, "--consistency", "follower").split())
    expect(event_count == 150_000, f"the command exited with 0 after {event_count} events, 10 s after every member reported end_offset 150000")
    return "the command printed all 150000 events"


run_case(check_read_prints_whole_log)
