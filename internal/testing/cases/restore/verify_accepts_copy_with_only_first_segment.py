#!/usr/bin/env -S python3 -B
"""Steps: a cluster of v0.2.0 writes four segments and stops cleanly. A copy of the leader's directory is interrupted after the first segment. It has the
top-level files, which rsync copies first, and no sparse index files, which it copies after the segments.
Expected: `verify` does not call it complete, and `restore` needs --accept-loss, because the checkpoint shows later batches.
With CONTROL=1 the copy is interrupted after the second segment."""
import os
import shutil
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, run_case, run_command, run_restore, stop_members


def check_verify_reports_interrupted_copy():
    cluster = Cluster(voter_flags=[*create_archive_flags("1h"), "--local-window", "16MiB"])  # The window selects 4 MiB segments.
    for voter in cluster.voters:
        voter.executable = os.path.abspath("bin/quorlog-698a258")
    leader, event_count = cluster.start_until_ready().find_leader(), 0
    while len(list(leader.data_directory.glob("log/*.seg"))) < 4:
        event_count += len(leader.append_events(f"event-{event_count}", 1, os.urandom(200 << 10)))
    stop_members(cluster.voters, signal.SIGTERM)
    shutil.copytree(leader.data_directory, "source")
    shutil.rmtree("source/log/sparse-index")
    for path in sorted(Path("source/log").glob("*.seg"))[2 if IS_CONTROL else 1:]:
        path.unlink()
    result = run_command(QUORLOG, "verify", "source")
    restore = run_restore("--source", "source", "--data-dir", "restored")
    expect(result.returncode in (1, 3) and restore.returncode == 2 and "The log continued" in restore.stderr,
           f"{event_count} events were acknowledged; verify exited with {result.returncode}: {result.stdout}; restore exited with {restore.returncode}")
    return "neither command took the copy for complete"


run_case(check_verify_reports_interrupted_copy, revisions=["698a258"])
