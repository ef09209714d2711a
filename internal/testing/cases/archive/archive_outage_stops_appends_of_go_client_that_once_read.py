#!/usr/bin/env -S python3 -B
"""Steps: a Go client with default settings reads one event at start-up, and afterwards only appends. The log grows until the voters
have moved that event to the archive. The archive then goes down, and the client's gateway is restarted with SIGTERM.
With LOST_OBJECT=1 the archive stays up, and only its oldest object is lost. With CONTROL=1 the client omits its one read.
Expected: the client's next append succeeds, and so does its read of an event that is on the voters' disks. "While the archive is
down ... appends continue", and "if an old object is lost, only its own events and request IDs fail"."""
import os
import signal
import subprocess

from harness import IS_CONTROL, expect, require, run_case, start_process, stop_members, wait_until
from lib_reads import append_until_removed, call_client, create_archiving_cluster, list_archive_objects


def check_appends_continue():
    cluster = create_archiving_cluster()
    gateway, other_gateway = cluster.add_member("gateway", "gateway-1"), cluster.add_member("gateway", "gateway-2")
    cluster.start_until_ready()
    process = start_process("client.log", "bin/read_then_append", f"{gateway.address},{other_gateway.address}",
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require(call_client(process, "append first") == "ok 0", "the first append failed")
    if not IS_CONTROL:
        require(call_client(process, "read 0") == "ok 1", "the read of offset 0 failed")
    end_offset = append_until_removed(cluster)
    require(call_client(process, "append before-outage").startswith("ok"), "the append before the outage failed")

    if os.environ.get("LOST_OBJECT"):
        list_archive_objects()[0].unlink()
    else:
        os.rename("archive", "archive-unmounted")
    stop_members([gateway], signal.SIGTERM)
    gateway.start_process()
    wait_until(gateway.is_ready, "the restarted gateway to be ready")
    require(gateway.try_append(10) and gateway.read_events(f"from={end_offset}"), "an HTTP client cannot append and read during the outage")

    append_result = call_client(process, "append during-outage")
    read_result = call_client(process, f"read {end_offset}")
    expect(append_result.startswith("ok") and read_result.startswith("ok"),
           f"all members are ready and HTTP appends succeed, but after 20 s each the Go client's append returned [{append_result}] "
           f"and its read of offset {end_offset} returned [{read_result[:120]}]")
    return "the Go client appended and read during the outage"


run_case(check_appends_continue, go_programs=["read_then_append"])
