#!/usr/bin/env -S python3 -B
"""Steps: a single voter is stopped after 10 events for a backup of its directory. It restarts, and is killed under continuous appends.
The archive lacks the last 30 events. The transfer of the voter's directory is cut inside its segment.
`restore` gets that copy, the archive and the backup, which ends before the copy's own `synced` index.
Expected: `restore` stops with `is an incomplete copy`, or has every event. CONTROL=1 omits the backup."""
import json
import os
import shutil
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, run_restore, stop_members


def check_cut_source_is_reported():
    cluster = Cluster(voter_flags=create_archive_flags("3s"))
    cluster.voters, cluster.members = cluster.voters[:1], cluster.members[:1]
    voter = cluster.start_until_ready().voters[0]
    event_count = len(voter.append_events("first", 10, os.urandom(4000)))
    stop_members([voter], signal.SIGTERM)
    shutil.copytree(voter.data_directory, "backup")
    cluster.start_until_ready()
    event_count += len(voter.append_events("second", 40, os.urandom(4000)))
    deadline = time.monotonic() + 30
    while cluster.get_archive_end_offset() < 55:
        event_count += len(voter.append_events(f"event-{event_count}", 1))
        require(time.monotonic() < deadline, "the archive did not reach offset 55 within 30 s")
        time.sleep(0.02)
    event_count += len(voter.append_events("last", 30))
    stop_members([voter])
    shutil.copytree(voter.data_directory, "source")
    os.truncate(max(Path("source/log").glob("*.seg")), 150_000)

    backup_flags = [] if IS_CONTROL else ["--source", "backup"]
    restore = run_restore("--json", "--source", "source", *backup_flags, "--archive", "archive", "--data-dir", "restored")
    end_offset = json.loads(restore.stdout)["end_offset"] if restore.returncode == 0 else None
    summary = f"restore exited with {restore.returncode}, end_offset {end_offset} and standard error {restore.stderr!r}; {event_count} events were acknowledged"
    expect(end_offset == event_count or "is an incomplete copy" in restore.stderr, summary)
    return summary


run_case(check_cut_source_is_reported)
