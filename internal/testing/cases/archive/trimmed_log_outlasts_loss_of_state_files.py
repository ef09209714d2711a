#!/usr/bin/env -S python3 -B
"""Steps: a trim deletes the first objects of the archive. All voters stop, and lose the file of the replicated state.
Expected (docs/trim.md): they take the state from the archive's checkpoint, and have the start, a later cursor and the request IDs."""
import glob
import os
import signal

from harness import IS_CONTROL, Cluster, are_ready, create_archive_flags, expect, list_warnings, poll_until, run_case, start_members, stop_members, wait_until
from lib_kafka import run_cli
from lib_trim import append_large_events, expect_log, trim_log


def check_state_returns():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"]).start_until_ready()
    server = cluster.voters[0]
    acknowledged = append_large_events(server, "old", 30)
    cluster.wait_until_archived(30)
    first_path = min(glob.glob("archive/*/objects/*/*"))
    run_cli(cluster, "config", "set", "trim-grace-period", "1s")
    trim_log(cluster, 28)
    wait_until(lambda: not os.path.exists(first_path), "the deletion of the first object")
    run_cli(cluster, "cursors", "set", "billing", 29)
    acknowledged |= append_large_events(server, "later", 30) | server.append_events("kept", 1)
    wait_until(lambda: all(voter.get_status()["archive"]["local_start_offset"] > 30 for voter in cluster.voters), "the voters to remove the checkpoint's batch")

    stop_members(cluster.voters, signal.SIGTERM)
    for voter in cluster.voters[IS_CONTROL:]:
        (voter.data_directory / "logstate").unlink()
    start_members(cluster.voters)
    expect(poll_until(lambda: are_ready(cluster.voters), 60), f"the voters are not ready: {list_warnings(cluster.voters)}")
    expect(poll_until(lambda: server.get_status().get("start_offset") == 28, 30), "the log does not start at offset 28")
    expect_log(server, acknowledged, 28, "after the restart")
    expect(poll_until(lambda: server.get_json("/v1/cursors/billing").get("next_offset") == 29, 30), "the cursor is lost")
    expect(server.append_events("kept", 1) == {60: "kept-0"}, "a retry was stored again")
    return "the voters took the state from the archive"


run_case(check_state_returns)
