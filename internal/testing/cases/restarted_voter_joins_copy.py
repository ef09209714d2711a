#!/usr/bin/env -S python3 -B
"""Steps: snapshots of the five volumes run as a test cluster, and a reused IP address merges the two gossip lists. Production acknowledges one
more append, and four of its voters lose power. One starts again 15 s before the others, while its namesake in the copy is stopped.
Expected (B1, B12): that voter does not join the copy, and production resumes with the append.
Control: no IP address is reused."""
import time

from harness import are_ready, expect, list_states, list_warnings, poll_until, run_case, start_members, stop_members
from lib_known import cut_power, start_beside_snapshot_copy


def check_voters_keep_their_log():
    cluster, copy, acknowledged = start_beside_snapshot_copy()
    leader = cluster.find_leader()
    acknowledged |= leader.append_events("payment", 1)
    stopped = cluster.voters[1:]
    cut_power(stopped)
    stop_members([copy.voters[1]])
    time.sleep(10)
    start_members(stopped[:1])
    time.sleep(15)
    shown = stopped[0].read_request_ids()
    expect("load-test-0" not in shown.values(), f"{stopped[0].name} of production is a {list_states(stopped[:1])[0]} of the copy, and has {shown.get(5)} at offset 5")
    start_members(stopped[1:])
    expect(poll_until(lambda: are_ready(cluster.voters), 30), f"production is {list_states(cluster.voters)}; warnings: {list_warnings(cluster.voters)}")
    leader.expect_events(acknowledged, "in production")
    return "production and the copy stayed apart"


run_case(check_voters_keep_their_log)
