#!/usr/bin/env -S python3 -B
"""Steps: one voter's directory survives. Its copy to the restoring host is interrupted, so the last segment is missing. The copy's
checkpoint of the replicated state (`logstate`) still records a committed position beyond the remaining segments.
Expected (A26, docs/cli.md "verify"): `verify` reports the missing segment, and `restore` stops at the gap, as both do for any other segment.
CONTROL=1 omits the second to last segment instead."""
import json
import os
import shutil
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_restore, stop_members

EVENT_COUNT = 150


def check_missing_last_segment_is_reported():
    cluster = Cluster(voter_flags=[*create_archive_flags("1h"), "--local-window", "16MiB"]).start_until_ready()  # The window selects 4 MiB segments.
    leader = cluster.find_leader()
    for index in range(EVENT_COUNT):
        leader.append_events(f"event-{index}", 1, os.urandom(72 << 10))
    stop_members(cluster.voters, signal.SIGTERM)
    shutil.copytree(leader.data_directory, "source")
    segments = sorted(Path("source/log").glob("*.seg"))
    require(len(segments) >= 3, f"the log has {len(segments)} segments, expected at least 3")
    segments[-2 if IS_CONTROL else -1].unlink()

    verification = run_command(QUORLOG, "verify", "source")
    restore = run_restore("--json", "--source", "source", "--data-dir", "restored")
    end_offset = json.loads(restore.stdout)["end_offset"] if restore.returncode == 0 else None
    expect(verification.returncode == 1 and restore.returncode != 0,
           f"verify exited with {verification.returncode}, and restore with {restore.returncode} and end_offset {end_offset}; {EVENT_COUNT} events were acknowledged")
    return "verify and restore reported the missing segment"


run_case(check_missing_last_segment_is_reported)
