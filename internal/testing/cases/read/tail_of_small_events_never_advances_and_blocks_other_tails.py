#!/usr/bin/env -S python3 -B
"""Steps: a gateway has the documented memory limit of 128 MiB. The log has 60 appends of 10,000 sensor readings of 6 bytes each.
One HTTP client tails it from offset 0 and reads as fast as it can. A second client then tails from the end, and 10 events of 1 KB are appended.
With CONTROL=1 the gateway has 1 GiB.
Expected: the first tail receives every event, and the second tail and a page read receive the new events. A page that does
not fit "waits in a queue for memory" only while other readers use that memory."""
import os
import threading
import time

from harness import IS_CONTROL, Cluster, expect, poll_until, run_case
from lib_reads import append_lines, send_timed_request

APPEND_COUNT, EVENTS_PER_APPEND = 60, 10_000
DATA_BYTES = int(os.environ.get("DATA_BYTES", 6))


class Tail:
    """Reads GET /v1/tail on a thread of its own."""

    def __init__(self, server, first_offset):
        self.next_offset, self.progress_time, self.keep_alive_count = first_offset, time.monotonic(), 0
        connection = server.create_connection(60)
        connection.request("GET", f"/v1/tail?from={first_offset}")
        threading.Thread(target=self._read_lines, args=(connection.getresponse(),), daemon=True).start()

    def _read_lines(self, response):
        for line in response:
            if line.startswith(b"id: "):
                self.next_offset, self.progress_time = int(line[4:]) + 1, time.monotonic()
            self.keep_alive_count += line.startswith(b": keep-alive")


def check_tails_advance():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    gateway.flags = ["--memory-limit", "1GiB" if IS_CONTROL else "128MiB"]
    cluster.start_until_ready()
    for index in range(APPEND_COUNT):
        append_lines(cluster.voters[0], [(f"readings-{index}", [{"data_text": f"{number % 50:0{DATA_BYTES}}"} for number in range(EVENTS_PER_APPEND)])])
    end_offset = APPEND_COUNT * EVENTS_PER_APPEND
    replay = Tail(gateway, 0)
    poll_until(lambda: replay.next_offset == end_offset or time.monotonic() - replay.progress_time > 15, 400)
    live = Tail(gateway, end_offset)
    append_lines(cluster.voters[0], [("scans", [{"data_text": os.urandom(500).hex()} for _ in range(10)])])
    poll_until(lambda: live.next_offset > end_offset and replay.next_offset > end_offset, 10)
    status_code, body, _ = send_timed_request(gateway, f"/v1/events?from={end_offset}")
    expect(replay.next_offset > end_offset and live.next_offset > end_offset and status_code == 200,
           f"the replay stopped at offset {replay.next_offset} of {end_offset + 10} for {time.monotonic() - replay.progress_time:.0f} s, with "
           f"{replay.keep_alive_count} keep-alive comments and no error; the live tail received {live.next_offset - end_offset} of 10 new events; "
           f"a page of them got {status_code} {body[:40]}; /readyz succeeds: {gateway.is_ready()}")
    return "both tails and the page read received the newest events"


run_case(check_tails_advance)
