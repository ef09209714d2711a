#!/usr/bin/env -S python3 -B
"""Steps: voters of this release are killed under continuous appends. The archive has the start of the last segment, and lacks the last 30 events.
The copy of the only survivor has the state files, `synced` and the sealed segment. It lacks the last segment and the sparse index files,
as after an interrupted rsync, which sends top-level files first and deletes a partial file.
Expected (CHANGELOG: `restore` stops if a `--source` lacks its last segment): `restore --source COPY --archive` stops. CONTROL=1 completes the transfer."""
import json
import os
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_restore, stop_members


def check_missing_last_segment_is_reported():
    cluster = Cluster(voter_flags=[*create_archive_flags("5s"), "--local-window", "16MiB"]).start_until_ready()  # The window selects 4 MiB segments.
    leader = cluster.find_leader()
    event_count = 0
    while len(list(leader.data_directory.glob("log/*.seg"))) < 2:
        event_count += len(leader.append_events(f"event-{event_count}", 1, os.urandom(72 << 10)))
        require(event_count < 200, "200 events started no second segment")
    second_segment_offset, deadline = event_count, time.monotonic() + 30
    while cluster.get_archive_end_offset() < second_segment_offset + 5:
        event_count += len(leader.append_events(f"event-{event_count}", 1))
        require(time.monotonic() < deadline, "the archive did not reach the second segment within 30 s")
        time.sleep(0.02)
    event_count += len(leader.append_events("last", 30))
    stop_members(cluster.voters)
    shutil.copytree(leader.data_directory, "source")
    if not IS_CONTROL:
        max(Path("source/log").glob("*.seg")).unlink()
        for path in Path("source/log/sparse-index").iterdir():
            path.unlink()

    verification = run_command(QUORLOG, "verify", "source")
    restore = run_restore("--json", "--source", "source", "--archive", "archive", "--data-dir", "restored")
    end_offset = json.loads(restore.stdout)["end_offset"] if restore.returncode == 0 else None
    expect(end_offset in (None, event_count), f"restore exited with 0, end_offset {end_offset} and standard error {restore.stderr!r}; {event_count} events were acknowledged. "
           f"The copy has {sorted(os.listdir('source'))}, and verify exited with {verification.returncode}: {verification.stdout}")
    return f"restore exited with {restore.returncode} and end_offset {end_offset} of {event_count}: {restore.stderr}"


run_case(check_missing_last_segment_is_reported)
