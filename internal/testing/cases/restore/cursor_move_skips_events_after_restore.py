#!/usr/bin/env -S python3 -B
"""Steps: a worker with a cursor at offset 1 reads up to offset 10. The cluster is restored to offset 5, and stores 10 other events.
The worker then moves its cursor to 10 with an append, over HTTP and with the command, and names no cluster. With CONTROL, it saves the cursor instead.
Expected: the cursor stays at 1, because a move would skip the new events at offsets 5 to 9."""
from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, stop_members, wait_until
from lib_kafka import run_cli

CURSOR_NAMES = ["http-worker", "command-worker"]


def check_cursor_move():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    voter = cluster.voters[0]
    voter.append_events("kept", 1)
    for name in CURSOR_NAMES:
        run_cli(cluster, "cursors", "set", name, 1)
    voter.append_events("old", 9)
    cluster.wait_until_archived(10)
    stop_members(cluster.members)
    require(not (error := cluster.restore_voters("--end-offset", 5, "--supersede")), error)
    cluster.start_until_ready()
    voter.append_events("new", 10)

    if IS_CONTROL:
        run_command(QUORLOG, "cursors", "set", "command-worker", 10, "--servers", cluster.servers)
    else:
        wait_until(lambda: 200 <= voter.send_request("/v1/events?move_cursor=http-worker:1:10", b"result", {"Idempotency-Key": "result"})[0] < 429, "a final response")
        run_command(QUORLOG, "append", "--move-cursor", "command-worker:1:10", "result", "--servers", cluster.servers)
    offsets = {name: wait_until(lambda: voter.get_json(f"/v1/cursors/{name}"), "a read of the cursor")["next_offset"] for name in CURSOR_NAMES}
    expect(set(offsets.values()) == {1}, f"the cursors are at {offsets}, expected 1")
    return "no offset of the old log moved a cursor"


run_case(check_cursor_move)
