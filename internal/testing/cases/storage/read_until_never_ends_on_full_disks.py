#!/usr/bin/env -S python3 -B
"""Steps: three voters store 52 MB. Another program then leaves 150 MiB on each disk, so appends get 507. `quorlog tail --until` asks for the events before a time 2 s ahead.
Expected (docs/operations.md, "Full disk"): reads still work, so the command prints all events and exits with 0. With CONTROL=1 the program leaves 230 MiB, and appends get 507 too."""
import datetime
import os

from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, list_warnings, poll_until, run_case, start_process, wait_until
from lib_known import set_voter_count
from lib_trim import append_large_events
from lib_voters import MIB, get_filler_path, mount_disk, wait_for_disk_warning

FREE_BYTES = (230 if IS_CONTROL else 150) * MIB


def check_read_ends():
    cluster = set_voter_count(Cluster(), 3)
    for voter in cluster.voters:
        mount_disk(voter, 450)
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    start_offset = max(append_large_events(gateway, "scan", 52, 1_000_000)) + 1
    gateway.append_events("payment", 3)
    for voter in cluster.voters:
        status = os.statvfs(voter.data_directory)
        with open(get_filler_path(voter), "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, status.f_bavail * status.f_frsize - FREE_BYTES)
    for voter in cluster.voters:
        wait_for_disk_warning(voter)
    wait_until(lambda: gateway.send_request("/v1/events", b"scan", {"Idempotency-Key": "refused"})[0] == 507, "an append to get 507")
    until = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=2)).strftime("%Y-%m-%dT%H:%M:%SZ")
    reader = start_process("reader.log", QUORLOG, "tail", "--servers", gateway.address, "--from", start_offset, "--until", until)
    poll_until(lambda: reader.poll() is not None, 25)
    with open("reader.log") as log_file:
        output = log_file.read()
    page = gateway.get_json(f"/v1/events?from={start_offset}&until={until}&consistency=leader")
    page.pop("events", None)
    expect(reader.poll() == 0, f"23 s after --until, the reader's exit code is {reader.poll()}, and its last line {get_last_line(output)!r}; HTTP answers {page}; {list_warnings([gateway])}")
    return "the read ended"


run_case(check_read_ends)
