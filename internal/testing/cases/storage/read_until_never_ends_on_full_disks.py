#!/usr/bin/env -S python3 -B
"""Steps: three voters store 52 MB. Another program then leaves 150 MiB on each disk, so appends get 507. `quorlog tail --until` asks for the events before a time 2 s ahead.
Expected (docs/operations.md, "Full disk"): reads still work, so the command prints all events and exits with 0. With CONTROL=1 the program leaves 230 MiB, and appends get 507 too."""
import datetime

from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, list_warnings, poll_until, run_case, start_process
from lib_known import set_voter_count
from lib_trim import append_large_events
from lib_voters import MIB, fill_disks_until_refusal, mount_disk

FREE_BYTES = (230 if IS_CONTROL else 150) * MIB


def check_read_ends():
    cluster = set_voter_count(Cluster(), 3)
    for voter in cluster.voters:
        mount_disk(voter, 450)
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    start_offset = max(append_large_events(gateway, "scan", 52, 1_000_000)) + 1
    gateway.append_events("payment", 3)
    fill_disks_until_refusal(cluster, gateway, FREE_BYTES)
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
