#!/usr/bin/env -S python3 -B
"""Steps: a Go Client appends one event and is then idle, while other producers append until the voters have moved that event to the archive.
The archive goes down, and the Client's gateway is restarted. The Client then appends a new event under a new request ID.
Expected: "appends continue" while the archive is down; only reads of removed events and repeats of their request IDs fail.
With CONTROL=1 the archive stays available."""
import signal

from harness import IS_CONTROL, expect, require, run_case, stop_members, wait_until
from lib_appends import Producers, append_until_removed, start_archived_cluster, stop_archive


def check_new_append_succeeds():
    cluster, (gateway, other_gateway) = start_archived_cluster()
    producers = Producers(gateway, other_gateway)
    require(not producers.append_event("client", "scan-1"), "the first append failed")
    append_until_removed(cluster, other_gateway, end_offset=1)
    if not IS_CONTROL:
        stop_archive()
    stop_members([gateway], signal.SIGTERM)
    gateway.start_process()
    wait_until(gateway.is_ready, "the restarted gateway to be ready")
    error = producers.append_event("fresh", "scan-of-new-client")
    require(not error, f"the append of a new Client failed: {error}")
    error = producers.append_event("client", "scan-2")
    expect(not error, f"a new Client can append, but the Client whose last append is archived cannot: {error}")
    return "the new append was acknowledged"


run_case(check_new_append_succeeds, go_programs=["producers"])
