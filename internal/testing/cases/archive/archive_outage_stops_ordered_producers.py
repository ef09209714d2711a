#!/usr/bin/env -S python3 -B
"""Steps: a Go Producer and an idempotent Kafka producer each append one event and are then idle, while other producers append until the voters
have moved those events to the archive. The archive goes down. No member fails and no connection closes. Each producer then appends a new event.
Expected: "appends continue" while the archive is down; only reads of removed events and repeats of their request IDs fail.
With CONTROL=1 the archive stays available."""
from harness import IS_CONTROL, expect, require, run_case
from lib_appends import Producers, append_until_removed, start_archived_cluster, stop_archive

KINDS = ["producer", "kafka"]


def check_new_appends_succeed():
    cluster, (gateway, other_gateway) = start_archived_cluster()
    producers = Producers(gateway, gateway)
    for kind in KINDS:
        error = producers.append_event(kind, f"{kind}-1")
        require(not error, f"the first append of {kind} failed: {error}")
    append_until_removed(cluster, other_gateway, end_offset=len(KINDS))
    if not IS_CONTROL:
        stop_archive()
    error = producers.append_event("fresh", "scan-of-new-client")
    require(not error, f"the append of a new Client failed: {error}")
    errors = {kind: error for kind in KINDS if (error := producers.append_event(kind, f"{kind}-2"))}
    expect(not errors, f"a new Client can append, but producers whose previous append is archived cannot: {errors}")
    return "the new appends of both producers were acknowledged"


run_case(check_new_appends_succeed, go_programs=["producers"])
