#!/usr/bin/env -S python3 -B
"""Steps: a Go program appends one event. The log then grows by more than --local-window, and the archive goes down. No connection breaks.
The program saves a cursor, and reads and tails the newest event.
Expected: all three succeed. While the archive is down, only reads of removed events and repeats of their request IDs fail.
Control: the archive stays up."""
import json
import os
import subprocess

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, wait_until


def check_newest_event_is_readable():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"]).start_until_ready()
    voter = cluster.voters[0]
    program = subprocess.Popen(["bin/append_then_read_later", voter.address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require(program.stdout.readline(), "the program did not append")
    for index in range(120):
        require(voter.try_append(10, f"large-{index}", os.urandom(200_000)), "an append failed")
    wait_until(lambda: all(voter.get_status().get("archive", {}).get("local_start_offset", 0) > 20 for voter in cluster.voters), "the removal of old segments")
    if not IS_CONTROL:
        os.rename("archive", "unmounted-archive")
    failures = json.loads(program.communicate(f"{min(voter.append_events('newest', 1))}\n", 50)[0])
    expect(not failures, f"the requests for the newest event failed: {failures}")
    return "the program read the newest event"


run_case(check_newest_event_is_readable, go_programs=["append_then_read_later"])
