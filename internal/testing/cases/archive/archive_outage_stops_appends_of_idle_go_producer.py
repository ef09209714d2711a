#!/usr/bin/env -S python3 -B
"""Steps: a Go client with default settings appends one event, never reads, and is then idle, as a depot is overnight. Other producers
grow the log until the voters have moved that event to the archive. The archive then goes down, and the client's gateway is restarted
with SIGTERM. With LOST_OBJECT=1 the archive stays up, and only its oldest object is lost. With CONTROL=1 the archive stays intact.
Expected: the client's next append, which has a new request ID, succeeds. "While the archive is down ... appends continue",
and "if an old object is lost, only its own events and request IDs fail"."""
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
    require(call_client(process, "append evening") == "ok 0", "the first append failed")
    append_until_removed(cluster)

    if os.environ.get("LOST_OBJECT") and not IS_CONTROL:
        list_archive_objects()[0].unlink()
    elif not IS_CONTROL:
        os.rename("archive", "archive-unmounted")
    stop_members([gateway], signal.SIGTERM)
    gateway.start_process()
    wait_until(gateway.is_ready, "the restarted gateway to be ready")
    require(gateway.try_append(10), "an HTTP client cannot append during the outage")

    results = [call_client(process, f"append morning-{index}") for index in range(2)]
    expect(all(result.startswith("ok") for result in results),
           f"all members are ready and HTTP appends succeed, but the Go client's appends returned, after 20 s each, {results}")
    return "the Go client appended"


run_case(check_appends_continue, go_programs=["read_then_append"])
