"""A copy of a directory of v0.2.0 that lacks its last segment."""
import json
import os
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_command, run_restore, stop_members

PREVIOUS_RELEASE = "698a258"


def check_missing_last_segment_is_reported(keeps_index_files):
    cluster = Cluster(voter_flags=[*create_archive_flags("1h"), "--local-window", "16MiB"])  # The window selects 4 MiB segments.
    for voter in cluster.voters:
        voter.executable = QUORLOG if IS_CONTROL else os.path.abspath(f"bin/quorlog-{PREVIOUS_RELEASE}")
    leader = cluster.start_until_ready().find_leader()
    event_count = 0
    while len(list(leader.data_directory.glob("log/*.seg"))) < 2:
        event_count += len(leader.append_events(f"event-{event_count}", 1, os.urandom(72 << 10)))
        require(event_count < 200, "200 events started no second segment")
    event_count += len(leader.append_events("last", 50))
    time.sleep(0.3)
    stop_members(cluster.voters)
    shutil.copytree(leader.data_directory, "source")
    max(Path("source/log").glob("*.seg")).unlink()
    if not keeps_index_files:
        for path in Path("source/log/sparse-index").iterdir():
            path.unlink()

    verification = run_command(QUORLOG, "verify", "source")
    restore = run_restore("--json", "--source", "source", "--data-dir", "restored", accepts_unproven=False)
    end_offset = json.loads(restore.stdout)["end_offset"] if restore.returncode == 0 else None
    expect(verification.returncode != 0 and restore.returncode != 0,
           f"verify exited with {verification.returncode} ({verification.stdout!r}), and restore with {restore.returncode} and end_offset {end_offset}; "
           f"{event_count} events were acknowledged; sparse index files: {[path.name for path in Path('source/log/sparse-index').glob('*')]}")
    return "verify and restore did not take the copy for complete"
