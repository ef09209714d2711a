#!/usr/bin/env -S python3 -B
"""Steps: as restore_accepts_cut_source_beside_lagging_survivor, with two lagging voters. The leader's directory was also backed up after 10 events.
`restore` gets the leader's cut copy, its backup and both lagging directories.
Expected: `restore` stops with `is an incomplete copy`, or has 150 events. CONTROL=1 omits the backup."""
import json
import os
import shutil
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, run_case, run_restore, stop_members


def check_cut_source_is_reported():
    cluster = Cluster().start_until_ready()
    cluster.find_leader().append_events("before-backup", 10, os.urandom(4000))
    stop_members(cluster.voters, signal.SIGTERM)
    for voter in cluster.voters:
        shutil.copytree(voter.data_directory, f"backup-{voter.name}")
    leader = cluster.start_until_ready().find_leader()
    lagging = [voter for voter in cluster.voters if voter is not leader][:2]
    leader.append_events("first", 90, os.urandom(4000))
    time.sleep(2.5)  # The voters write `synced`.
    leader.append_events("second", 20, os.urandom(4000))
    stop_members(lagging)
    leader.append_events("third", 30, os.urandom(4000))
    stop_members([voter for voter in cluster.voters if voter not in lagging])
    shutil.copytree(leader.data_directory, "source")
    os.truncate(max(Path("source/log").glob("*.seg")), 300_000)

    sources = ["source", *(voter.data_directory for voter in lagging), *([] if IS_CONTROL else [f"backup-{leader.name}"])]
    restore = run_restore("--json", *(flag for source in sources for flag in ("--source", source)), "--data-dir", "restored")
    end_offset = json.loads(restore.stdout)["end_offset"] if restore.returncode == 0 else None
    summary = f"restore exited with {restore.returncode}, end_offset {end_offset} and standard error {restore.stderr!r}; 150 events were acknowledged"
    expect(end_offset == 150 or "is an incomplete copy" in restore.stderr, summary)
    return summary


run_case(check_cut_source_is_reported)
