#!/usr/bin/env -S python3 -B
"""Steps: on the hosts of three voters, another program fills the disk and keeps trying to write, as a runaway log does. Appends get
storage_full, and reads and cursor writes work, because each voter's last segment has almost 64 MiB of preallocated space.
All five voters are then restarted one at a time with SIGTERM, without a reboot.
Expected: reads and cursor writes continue while a majority of disks is full, also after restarts.
With CONTROL=1 no voter is restarted."""
import contextlib
import signal
import sys

from harness import IS_CONTROL, Cluster, expect, list_states, poll_until, require, run_case, start_process, stop_members, wait_until
from lib_voters import fill_disk, get_filler_path, mount_disk, wait_for_disk_warning

RUNAWAY_WRITER = """import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
while True:
    try:
        os.write(descriptor, bytes(4096))
    except OSError:
        pass"""


def write_cursor(server):
    with contextlib.suppress(OSError), contextlib.closing(server.create_connection()) as connection:
        connection.request("PUT", "/v1/cursors/billing?if_version=any", '{"next_offset": 1}')
        return connection.getresponse().status == 200


def check_reads_continue():
    cluster = Cluster()
    full_voters, reader = cluster.voters[:3], cluster.voters[4]
    for voter in full_voters:
        mount_disk(voter)
    cluster.start_until_ready()
    reader.append_events("scan", 5)
    for voter in full_voters:
        fill_disk(voter)
        wait_for_disk_warning(voter)
    wait_until(lambda: reader.send_request("/v1/events", b"data", {"Idempotency-Key": "refused"})[0] == 507, "storage_full")
    require(reader.read_events() and write_cursor(reader), "reads or cursor writes failed before any restart")

    for voter in full_voters:
        writer = start_process("writer.log", sys.executable, "-c", RUNAWAY_WRITER, get_filler_path(voter))
        if not IS_CONTROL:
            stop_members([voter], signal.SIGTERM)
            voter.start_process()
        wait_until(lambda: voter.get_status().get("state") in ("leader", "replica", "candidate"), f"{voter.name} to run")
        for _ in range(20):
            if not write_cursor(reader):
                break
        writer.send_signal(signal.SIGSTOP)  # The disk is full again, and the busy loop would only take CPU time from the voters.
    if not IS_CONTROL:
        stop_members([cluster.voters[3]], signal.SIGTERM)
        cluster.voters[3].start_process()
        stop_members([reader], signal.SIGTERM)
        reader.start_process()

    can_read, can_write_cursor = bool(poll_until(reader.read_events, 20)), poll_until(lambda: write_cursor(reader), 10)
    segment_sizes = [max(path.stat().st_size for path in voter.data_directory.glob("log/*.seg")) for voter in full_voters]
    expect(can_read and can_write_cursor, f"after the restarts, reads work: {can_read}; cursor writes work: {bool(can_write_cursor)}; "
           f"the states are {list_states(cluster.voters)}; the last segments on the full disks have {segment_sizes} bytes")
    return "reads and cursor writes continue"


run_case(check_reads_continue)
