#!/usr/bin/env -S python3 -B
"""Steps: an archive directory holds a cluster with 10 events and its successor with 30. A directory of the successor is a separate mount,
which is absent on the host that runs `restore --archive`, so it is empty. Each of the three levels is tried, also with only the lost+found of a blank file system.
Expected: restore restores neither cluster without --accept-loss, and names the successor."""
import shutil
import signal
from pathlib import Path

from harness import Cluster, create_archive_flags, expect, require, require_restore, run_case, run_restore, stop_members
from lib_known import restore_voters


def check_restore_names_mount_point():
    cluster, cluster_ids = Cluster(voter_flags=create_archive_flags()), []
    for event_count, end_offset in ((10, 10), (20, 30)):
        require(end_offset == 10 or restore_voters(cluster, "--archive", "archive", "--supersede").returncode == 0, "the first restore failed")
        cluster.start_until_ready().voters[0].append_events(f"until-{end_offset}", event_count)
        cluster.wait_until_archived(end_offset)
        cluster_ids.append(cluster.voters[0].get_status()["cluster_id"])
        stop_members(cluster.members, signal.SIGTERM)
    successor = Path("archive", cluster_ids[1])

    require(any(Path("archive", cluster_ids[0]).glob("successors/*")), "the successor wrote no record")
    for mount_point in (successor / "objects/000000", successor / "objects", successor):
        shutil.rmtree(mount_point)
        (mount_point / "lost+found").mkdir(parents=True)
        for flags in ([], *(["--cluster-id", cluster_id] for cluster_id in cluster_ids)):
            result = run_restore("--archive", "archive", "--data-dir", "second", *flags)
            expect(result.returncode and cluster_ids[1] in result.stderr, f"without {mount_point}, restore {flags} exited with {result.returncode}: {result.stdout} {result.stderr}")
    require_restore("--archive", "archive", "--data-dir", "second", "--accept-loss")
    return "restore named the successor each time"


run_case(check_restore_names_mount_point)
