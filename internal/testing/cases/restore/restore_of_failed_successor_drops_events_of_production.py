#!/usr/bin/env -S python3 -B
"""Steps: production is lost. `cluster create` forms a successor, and fails because the bucket answers 503 for the successor's record. Production returns,
acknowledges and uploads 20 events, and is lost again. The operator stops the unfinished cluster, and starts again from step 2 of docs/failover.md.
If the plan says that another cluster "has replaced" production, the operator restores that one, as docs/archive.md advises. With CONTROL=1 the first
attempt ends before `cluster create`.
Expected: without --accept-loss, the result has every archived event, and production acknowledges nothing when it returns."""
import json
import re
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, are_ready, expect, require, require_restore, run_case, run_command, run_required, start_members, stop_members, wait_until
from lib_bucket import Bucket
from lib_known import copy_directory, set_voter_count


def check_failed_successor_replaces_nothing():
    bucket = Bucket()
    old, failed, new = (set_voter_count(Cluster(name, ["--archive", bucket.location, "--archive-interval", "200ms"]), 3) for name in ("production", "failed", "recovery"))
    acknowledged = old.start_until_ready().voters[0].append_events("before", 5)
    old.wait_until_archived(5)
    old_id = old.get_id()
    stop_members(old.voters, signal.SIGTERM)
    require_restore("--archive", bucket.location, "--supersede", "--data-dir", "first-output")
    for voter in failed.voters:
        copy_directory("first-output", voter.data_directory)
    failed.creates_automatically = False
    start_members(failed.voters)
    if not IS_CONTROL:
        bucket.select_fault = lambda operation, key: (503, "SlowDown") if operation == "put" and "/successors/" in key else None
        require("cannot tell" in (error := failed.run_formation("create", "--timeout", "30s")), f"`cluster create` printed {error!r}")
        bucket.select_fault = lambda operation, key: None
        wait_until(lambda: any(key.startswith(f"{failed.get_id()}/objects/") for key in list(bucket.objects)), "an upload of the unfinished cluster")
    acknowledged |= old.start_until_ready().voters[0].append_events("after", 20)
    old.wait_until_archived(25)
    stop_members(old.voters + failed.voters, signal.SIGTERM)

    restore = [QUORLOG, "restore", "--archive", bucket.location, "--cluster-id"]
    plan = production_plan = json.loads(run_command(*restore, old_id, "--json").stdout)
    if replacement := re.search(r"Cluster (\S+) has replaced", " ".join(plan["losses"])):
        plan = json.loads(run_command(*restore, replacement[1], "--json").stdout)
    result = run_command(*restore, plan["source_cluster_id"], "--end-offset", plan["end_offset"], "--supersede", "--data-dir", "second-output")
    if result.returncode and replacement:
        return f"the restore of the unfinished cluster was refused: {result.stderr}"
    require(result.returncode == 0, result.stderr)
    for voter in new.voters:
        copy_directory("second-output", voter.data_directory)
    new.start_until_ready()
    require(not new.creation_error, new.creation_error)
    new_receipt, stored = new.voters[0].append_events("new", 1), new.voters[0].read_request_ids()
    missing_count = sum(stored.get(offset) != request_id for offset, request_id in acknowledged.items())
    start_members(old.voters)
    wait_until(lambda: are_ready(old.voters), "the old voters to be ready")
    old_receipt = old.voters[0].try_append(3)
    expect(not missing_count and not old_receipt,
           f"production's plan lists {production_plan['losses']}, and the chosen one {plan['losses']}. Without --accept-loss, the new cluster lacks {missing_count} of "
           f"{len(acknowledged)} archived events, and acknowledged {new_receipt}; production then acknowledged {old_receipt}")
    return "the new cluster has every archived event, and production refuses appends"


run_case(check_failed_successor_replaces_nothing)
