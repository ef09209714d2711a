#!/usr/bin/env -S python3 -B
"""Steps: a Go client reads one topic, and is then idle. The log grows until the voters have moved those events to the archive. The archive goes down,
and the client's gateway is restarted. With CONTROL=1 the archive stays available.
Expected: the client's next append succeeds."""
import os
import signal
import subprocess

from harness import IS_CONTROL, expect, require, run_case, start_process, stop_members, wait_until
from lib_kafka import append_lines
from lib_reads import append_until_removed, call_client, create_archiving_cluster


def check_append_succeeds():
    cluster = create_archiving_cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    append_lines(cluster, "orders", range(10))
    process = start_process("client.log", "bin/read_then_append", gateway.address, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    require((result := call_client(process, "filter orders")) == "ok 10", f"the filtered read returned {result}")
    append_until_removed(cluster)
    if not IS_CONTROL:
        os.rename("archive", "archive-unmounted")
    stop_members([gateway], signal.SIGTERM)
    gateway.start_process()
    wait_until(gateway.is_ready, "the restarted gateway to be ready")
    result = call_client(process, "append during-outage")
    expect(result.startswith("ok"), f"the append returned [{result}]")
    return "the Go client appended"


run_case(check_append_succeeds, go_programs=["read_then_append"])
