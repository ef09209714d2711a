#!/usr/bin/env -S python3 -B
"""Steps: all voters are killed directly after an append that started a new segment. The copy of the surviving directory lacks that segment.
Expected: `verify` reports the missing segment, and `restore` stops. CONTROL=1 stops the voters with SIGTERM."""
import json
import os
import shutil
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_restore, stop_members


def check_missing_last_segment_is_reported():
    cluster = Cluster(voter_flags=[*create_archive_flags("1h"), "--local-window", "16MiB"]).start_until_ready()  # The window selects 4 MiB segments.
    leader = cluster.find_leader()
    event_count = 0
    while len(list(leader.data_directory.glob("log/*.seg"))) < 2:
        event_count += len(leader.append_events(f"event-{event_count}", 1, os.urandom(72 << 10)))
        require(event_count < 200, "200 events started no second segment")
    event_count += len(leader.append_events("last", 5))
    stop_members(cluster.voters, signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    shutil.copytree(leader.data_directory, "source")
    max(Path("source/log").glob("*.seg")).unlink()

    verification = run_command(QUORLOG, "verify", "source")
    restore = run_restore("--json", "--source", "source", "--data-dir", "restored")
    end_offset = json.loads(restore.stdout)["end_offset"] if restore.returncode == 0 else None
    expect(verification.returncode == 1 and restore.returncode != 0,
           f"verify exited with {verification.returncode}, and restore with {restore.returncode} and end_offset {end_offset}; {event_count} events were acknowledged")
    return "verify and restore reported the missing segment"


run_case(check_missing_last_segment_is_reported)
