#!/usr/bin/env -S python3 -B
"""Steps: a single voter acknowledges and archives 5 events. It then starts before its data disk and the archive are mounted, so that both
mount points are empty directories.
Expected: no cluster forms while the archive is unreachable, so no new event gets offset 0. CONTROL=1 leaves the archive mounted."""
import shutil
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, run_case, run_required, stop_members


def check_no_second_log_forms():
    cluster = Cluster(voter_flags=create_archive_flags())
    cluster.voters = cluster.members = cluster.voters[:1]
    voter = cluster.start_until_ready().voters[0]
    acknowledged = voter.append_events("first", 5)
    cluster.wait_until_archived(5)
    stop_members([voter], signal.SIGTERM)
    shutil.rmtree(voter.data_directory)
    voter.replace_runtime_directory()
    if not IS_CONTROL:
        run_required("mount", "-t", "tmpfs", "tmpfs", "archive")
    voter.start_process()
    receipt = voter.try_append(10, "second")
    expect(not receipt, f"an empty log formed and acknowledged {receipt}; offset 0 was acknowledged for {acknowledged[0]}")
    return "the empty voter formed no cluster"


run_case(check_no_second_log_forms)
