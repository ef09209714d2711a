#!/usr/bin/env -S python3 -B
"""Steps: an archive directory on a mount holds a cluster with 10 events and its restored successor with 30. The operator runs `restore --archive`.
The archive is unmounted for 3 s while restore lists it, after the first cluster's directory and before the second's. strace delays one openat, as a slow NFS server does.
Expected: restore reports the interrupted listing, or asks which cluster is meant. It must not continue with the first cluster alone. CONTROL=1 does not unmount."""
import signal
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_required, stop_members, wait_until


def create_two_generations():
    """Return the cluster IDs in the order of the listing."""
    cluster, cluster_ids = Cluster(voter_flags=create_archive_flags()), []
    for event_count, end_offset in ((10, 10), (20, 30)):
        require(not cluster_ids or not cluster.restore_voters(), "the first restore failed")
        cluster.start_until_ready().voters[0].append_events(f"until-{end_offset}", event_count)
        cluster.wait_until_archived(end_offset)
        cluster_ids.append(cluster.voters[0].get_status()["cluster_id"])
        stop_members(cluster.members, signal.SIGTERM)
    return sorted(cluster_ids)


def check_restore_notices_incomplete_listing():
    cluster_ids = create_two_generations()
    mount_point = Path("mount").absolute()
    mount_point.mkdir()
    run_required("mount", "--bind", "archive", mount_point)
    restore = subprocess.Popen(["strace", "-f", "-qq", "-o", "trace.log", "-P", f"{mount_point}/{cluster_ids[1]}", "-e", "trace=openat", "-e", "inject=openat:delay_enter=2s:when=1",
                                QUORLOG, "restore", "--json", "--archive", mount_point, "--data-dir", "restored"],
                               stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    wait_until(lambda: Path("trace.log").exists() and "openat" in Path("trace.log").read_text(), "the listing to reach the second cluster")
    if not IS_CONTROL:
        run_required("umount", mount_point)
        time.sleep(3)
        run_required("mount", "--bind", "archive", mount_point)
    output, errors = restore.communicate(timeout=150)
    expect(restore.returncode != 0 and ("during its listing" in errors or "--cluster-id" in errors), f"restore exited with {restore.returncode}: {output} stderr: {errors!r}")
    return f"restore exited with {restore.returncode}: {errors.splitlines()[0]}"


run_case(check_restore_notices_incomplete_listing)
