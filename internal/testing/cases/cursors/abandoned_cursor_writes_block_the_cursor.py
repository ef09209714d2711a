#!/usr/bin/env -S python3 -B
"""Steps: 8 HTTP clients with a timeout of 2 s save the cursor `billing` through one gateway, which is paused once for 2.5 s.
10 s after it has resumed, an operator runs `quorlog cursors set billing 0 --timeout 10s` against the voters.
Expected: the clients' writes succeed again, and so does the command.
With CONTROL=1 the gateway is not paused."""
import contextlib
import http.client
import itertools
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_command, run_required, signal_members, wait_until
from lib_delay import start_thread

WRITER_COUNT, CLIENT_TIMEOUT_SECONDS, PAUSE_SECONDS, EVENT_COUNT = 8, 2, 2.5, 20000


def save_cursor_repeatedly(member, offsets, success_times):
    connection = member.create_connection(CLIENT_TIMEOUT_SECONDS)
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("PUT", "/v1/cursors/billing?if_version=any", b'{"next_offset": %d}' % (next(offsets) % EVENT_COUNT))
            response = connection.getresponse()
            response.read()
            if response.status == 200:
                success_times.append(time.monotonic())
                continue
        connection.close()
        time.sleep(0.05)


def check_writes_resume():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    run_required(QUORLOG, "append", "--servers", cluster.servers, input="x\n" * EVENT_COUNT)
    offsets, success_times = itertools.count(1), []
    for _ in range(WRITER_COUNT):
        start_thread(save_cursor_repeatedly, gateway, offsets, success_times)
    wait_until(lambda: len(success_times) > 100, "100 cursor writes")
    if not IS_CONTROL:
        signal_members([gateway], signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        signal_members([gateway], signal.SIGCONT)
    time.sleep(10)
    start_time = time.monotonic()
    result = run_command(QUORLOG, "cursors", "set", "billing", 0, "--timeout", "10s", "--servers", cluster.servers)
    time.sleep(max(0, start_time + 10 - time.monotonic()))
    success_count = sum(success_time > start_time for success_time in success_times)
    summary = f"{success_count} writes succeeded in seconds 10 to 20; `cursors set` exited with {result.returncode}: {result.stderr}"
    expect(success_count >= 20 and result.returncode == 0, summary)
    return summary


run_case(check_writes_resume)
