#!/usr/bin/env -S python3 -B
"""Steps: a lifecycle rule has moved the oldest object to Glacier, so the bucket answers 403 InvalidObjectState for it. The operator runs `restore`,
even with --accept-loss, and again after a restore request has made the object readable.
Expected: the first run fails, names the restore request and offers no shorter log. The second has every event."""
import json

from harness import Cluster, expect, require_restore, run_case, run_restore, stop_members
from lib_bucket import Bucket


def check_restore_names_restore_request():
    bucket = Bucket()
    cluster = Cluster(voter_flags=["--archive", bucket.location, "--archive-interval", "100ms"]).start_until_ready()
    for index in range(3):
        cluster.voters[0].append_events(f"scan-{index}", 5)
        cluster.wait_until_archived(5 * index + 5)
    stop_members(cluster.members)
    offline_key, flags = bucket.list_log_objects()[0], ["--json", "--archive", bucket.location, "--data-dir", "restored"]
    bucket.select_fault = lambda operation, key: (403, "InvalidObjectState") if (operation, key) == ("get", offline_key) else None
    result = run_restore(*flags, "--accept-loss")
    expect(result.returncode == 1 and "restore request" in result.stderr and offline_key in result.stderr and "--end-offset" not in result.stderr,
           f"restore exited with {result.returncode}: {result.stdout}{result.stderr}")
    bucket.select_fault = lambda operation, key: None
    expect(json.loads(require_restore(*flags))["end_offset"] == 15, "the second restore lacks events")
    return "restore asked for a restore request"


run_case(check_restore_names_restore_request)
