#!/usr/bin/env -S python3 -B
"""Steps: in a cluster of v0.3.0, upgrade a gateway and one voter, and make that voter the leader. An append moves a cursor.
Then make a voter of v0.3.0 the leader. With CONTROL, the upgraded voter never leads.
Expected: the append is refused, or the cursor keeps its new offset."""
import json
import os
import signal

from harness import IS_CONTROL, QUORLOG, expect, run_case, stop_members, wait_until
from lib_kafka import create_cluster, run_cli

PREVIOUS_RELEASE = "781a785"


def check_cursor_move():
    cluster = create_cluster(gateway_count=1)
    cluster.creates_automatically = False
    for member in cluster.members:
        member.executable = os.path.abspath(f"bin/quorlog-{PREVIOUS_RELEASE}")
    gateway, (upgraded_voter, old_voter) = cluster.start_until_ready().gateways[0], cluster.voters[:2]
    gateway.append_events("claim", 5)
    run_cli(cluster, "cursors", "set", "refund", 1)
    for member in (gateway, upgraded_voter):
        stop_members([member], signal.SIGTERM)
        member.executable = QUORLOG
        member.start_process()
        wait_until(member.is_ready, f"the upgraded {member.name} to be ready")
    cluster.transfer_leadership(old_voter if IS_CONTROL else upgraded_voter)

    def send_move():
        status_code, body = gateway.send_request("/v1/events?move_cursor=refund:1:5", b"refunded", {"Idempotency-Key": "refund-1"})
        return 200 <= status_code < 429 and (status_code, json.loads(body))
    status_code, response = wait_until(send_move, "a final response to the append")
    cluster.transfer_leadership(old_voter)
    next_offset = wait_until(lambda: gateway.get_json("/v1/cursors/refund"), "a read of the cursor")["next_offset"]
    expected_offset = 5 if status_code < 300 else 1
    expect(next_offset == expected_offset, f"the append got {status_code} {response}, and the cursor is at {next_offset}, expected {expected_offset}")
    return f"the append got {status_code}, and the cursor is at {next_offset}"


run_case(check_cursor_move, revisions=[PREVIOUS_RELEASE])
