#!/usr/bin/env -S python3 -B
"""Steps: a cluster acknowledges 20 events and is killed. A copy of the leader's directory has zeros from the second half of its last segment's records on,
as a preallocating copy tool leaves if it is interrupted.
Expected: `verify` exits 1 for such a backup, and 1 or 3 for such a plain copy. `restore` needs --accept-loss for both.
After SIGTERM, which the first attempt and CONTROL=1 use, it exits 1 for both."""
import os
import shutil
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_command, run_required, run_restore, stop_members


def check_verify_reports_zero_filled_tail():
    cluster = Cluster()
    # A voter that is idle for 0.5 s before the kill records its end, so one attempt can pass on busy CPUs.
    for attempt in range(4):
        leader, payloads = cluster.start_until_ready().find_leader(), [os.urandom(20 << 10) for _ in range(20)]
        for number, payload in enumerate(payloads):
            leader.append_events(f"event-{attempt}-{number}", 1, payload)
        is_clean_stop = IS_CONTROL or attempt == 0
        stop_members(cluster.voters, signal.SIGTERM if is_clean_stop else signal.SIGKILL)
        shutil.copytree(leader.data_directory, f"copy-{attempt}")
        run_required(QUORLOG, "backup", leader.data_directory, "--output", f"backup-{attempt}")
        for source, expected_codes in ((f"copy-{attempt}", (1,) if is_clean_stop else (1, 3)), (f"backup-{attempt}", (1,))):
            with max(Path(source, "log").glob("*.seg")).open("r+b") as segment:
                segment.seek(segment.read().index(payloads[10][:32]))
                segment.write(bytes(1 << 20))
            result, restore = run_command(QUORLOG, "verify", source), run_restore("--source", source, "--data-dir", "restored", accepts_unproven=False)
            expect(result.returncode in expected_codes and restore.returncode == 2,
                   f"{source} lacks 10 acknowledged events; restore exited with {restore.returncode}, and verify with {result.returncode}: {result.stdout}")
            shutil.rmtree(source)
    return "verify reported each incomplete copy"


run_case(check_verify_reports_zero_filled_tail)
