#!/usr/bin/env -S python3 -B
"""Steps: v0.3.0 restores a cluster from its archive. That cluster is upgraded to this release, and an admin sends a trim to a voter that does not lead.
With CONTROL=1 the cluster was never restored.
Expected (docs/trim.md, docs/api.md): every voter executes a trim."""
import json
import os
import signal

from harness import (IS_CONTROL, QUORLOG, Cluster, are_ready, create_archive_flags, expect, get_last_line, poll_until, run_case, run_command, run_required, start_members,
                     stop_members, wait_until)
from lib_known import set_voter_count

REVISION = "781a785"


def check_replica_executes_trim():
    previous_release = os.path.abspath(f"bin/quorlog-{REVISION}")
    original, restored = (set_voter_count(Cluster(name, create_archive_flags()), 3) for name in ("original", "restored"))
    for voter in original.voters + restored.voters:
        voter.executable = previous_release
    original.start_until_ready().voters[0].append_events("payment", 10)
    original.wait_until_archived(10)
    cluster = original if IS_CONTROL else restored
    if not IS_CONTROL:
        stop_members(original.voters, signal.SIGTERM)
        for voter in restored.voters:
            run_required(previous_release, "restore", "--archive", "archive", "--data-dir", voter.data_directory)
        restored.start_until_ready()
    cluster.voters[0].append_events("later", 5)
    for voter in cluster.voters:
        stop_members([voter], signal.SIGTERM)
        voter.executable = QUORLOG
        start_members([voter])
        wait_until(lambda: are_ready(cluster.voters), "all voters to be ready")
    wait_until(lambda: all(voter.get_status().get("feature_level", 0) >= 5 for voter in cluster.voters), "feature level 5")

    replica = next(voter for voter in cluster.voters if voter is not cluster.find_leader())
    replies = []
    poll_until(lambda: replies.append(replica.send_request("/v1/trim", json.dumps({"before_offset": 5}).encode())) or replies[-1][0] == 200, 5)
    result = run_command(QUORLOG, "trim", "--before", 7, "--servers", replica.address, "--timeout", "5s")
    expect(replies[-1][0] == 200 and result.returncode == 0, f"POST /v1/trim got {replies[-1]}, and `quorlog trim` exited with {result.returncode}: {get_last_line(result.stderr)}")
    return "the replica executed both trims"


run_case(check_replica_executes_trim, revisions=[REVISION])
