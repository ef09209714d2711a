#!/usr/bin/env -S python3 -B
"""Steps: production and a rehearsal share a bucket. Production trims with a grace period of 1 s. The rehearsal stops, and is released.
Expected (docs/trim.md): the rehearsal keeps all its events, the warning names it, and only its release lets production delete the objects."""
import signal

from harness import QUORLOG, Cluster, expect, list_warnings, poll_until, require_restore, run_case, run_command, run_required, stop_members
from lib_bucket import Bucket
from lib_kafka import run_cli
from lib_trim import append_large_events, expect_log, trim_log


def check_rehearsal_keeps_objects():
    bucket = Bucket()
    flags = ["--archive", bucket.location, "--archive-interval", "200ms", "--local-window", "1MiB", "--tail-size", "1MiB"]
    production, rehearsal = Cluster("production", flags).start_until_ready(), Cluster("rehearsal", flags)
    acknowledged = append_large_events(production.voters[0], "old", 30)
    production.wait_until_archived(30)
    for voter in rehearsal.voters:
        require_restore("--archive", bucket.location, "--data-dir", voter.data_directory)
    rehearsal.start_until_ready()
    rehearsal_id = rehearsal.get_id()
    first_key = next(key for key in bucket.list_log_objects() if key.startswith(production.get_id()))
    expect(poll_until(lambda: f"{rehearsal_id}/manifest" in bucket.objects, 30), "the rehearsal wrote no manifest")

    run_cli(production, "config", "set", "trim-grace-period", "1s")
    trim_log(production, 20)
    expect(poll_until(lambda: f"archive release {rehearsal_id}" in str(list_warnings(production.voters)), 60), "no warning names the rehearsal")
    expect_log(rehearsal.voters[0], acknowledged, 0, "in the rehearsal")
    release = [QUORLOG, "archive", "release", "--archive", bucket.location]
    expect("is running" in run_command(*release, rehearsal_id).stderr, "a running rehearsal was released")
    expect("--force" in run_command(*release, production.get_id()).stderr, "production was released")
    stop_members(rehearsal.members, signal.SIGKILL)
    expect(first_key in bucket.objects, "an object of the rehearsal was deleted")

    run_required(*release, rehearsal_id)
    expect(poll_until(lambda: first_key not in bucket.objects and not list_warnings(production.voters), 90), "the release led to no deletion")
    expect_log(production.voters[0], acknowledged, 20, "in production")
    run_required(QUORLOG, "archive", "verify", "--archive", bucket.location, "--cluster-id", production.get_id())
    return "the objects stayed until the rehearsal was released"


run_case(check_rehearsal_keeps_objects)
