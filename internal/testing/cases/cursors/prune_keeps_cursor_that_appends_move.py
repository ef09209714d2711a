#!/usr/bin/env -S python3 -B
"""Steps: a worker moves its cursor with an append, and then has nothing to do. Other events follow, and the operator runs `quorlog cursors prune --yes OFFSET`.
Expected (docs/cli.md, cursors): the cursor stays, because such a worker saves nothing while it is idle. An abandoned cursor at the same offset is deleted.
CONTROL=1 puts the position before both cursors."""
import json

from harness import IS_CONTROL, Cluster, expect, run_case, wait_until
from lib_kafka import run_cli


def check_prune_keeps_cursor():
    cluster = Cluster().start_until_ready()
    wait_until(lambda: all(voter.get_status().get("feature_level", 0) >= 5 for voter in cluster.voters), "feature level 5")
    run_cli(cluster, "append", "--topic", "claims", "lost")
    run_cli(cluster, "cursors", "set", "worker", 0)
    run_cli(cluster, "cursors", "set", "abandoned", 1)
    run_cli(cluster, "append", "--topic", "decisions", "--move-cursor", "worker:0:1", "accepted")
    cluster.voters[0].append_events("scan", 5)
    run_cli(cluster, "cursors", "prune", "--yes", 0 if IS_CONTROL else 4)
    names = [cursor["name"] for cursor in json.loads(run_cli(cluster, "cursors", "--json"))["cursors"]]
    expect(names == ["abandoned"] * IS_CONTROL + ["worker"], f"the cursors {names} remain")
    return f"the cursors {names} remain"


run_case(check_prune_keeps_cursor)
