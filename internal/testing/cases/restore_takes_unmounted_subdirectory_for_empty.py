#!/usr/bin/env -S python3 -B
"""Steps: an archive directory holds a cluster with 10 events and its restored successor with 30. A directory of the successor is a separate mount,
which is absent on the host that runs `restore --archive`, so it is empty. Each of the three levels is tried, also with only the lost+found of a blank file system.
Expected: restore names the empty directory and --cluster-id. It must not continue with the first cluster alone, unless that is selected or the directory is removed."""
import shutil
import signal
from pathlib import Path

from harness import QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, stop_members


def check_restore_names_mount_point():
    cluster, cluster_ids = Cluster(voter_flags=create_archive_flags()), []
    for event_count, end_offset in ((10, 10), (20, 30)):
        require(end_offset == 10 or not cluster.restore_voters(), "the first restore failed")
        cluster.start_until_ready().voters[0].append_events(f"until-{end_offset}", event_count)
        cluster.wait_until_archived(end_offset)
        cluster_ids.append(cluster.voters[0].get_status()["cluster_id"])
        stop_members(cluster.members, signal.SIGTERM)
    successor = Path("archive", cluster_ids[1])

    def restore(*flags):
        shutil.rmtree("restored", ignore_errors=True)
        return run_command(QUORLOG, "restore", "--json", "--archive", "archive", "--data-dir", "restored", *flags)

    for mount_point in (successor / "objects/000000", successor / "objects", successor):
        shutil.rmtree(mount_point)
        (mount_point / "lost+found").mkdir(parents=True)
        results = [restore()]
        (mount_point / "lost+found").rmdir()
        for result in [*results, restore()]:
            expect(result.returncode and f"{mount_point} is an empty directory" in result.stderr, f"restore exited with {result.returncode}: {result.stdout} {result.stderr}")
            expect("--cluster-id" in result.stderr, f"the error does not name --cluster-id: {result.stderr}")
    for flags in (["--cluster-id", cluster_ids[0]], ["--end-offset", "10"]):
        expect((result := restore(*flags)).returncode == 0, f"restore with {flags} failed: {result.stderr}")
    successor.rmdir()
    expect((result := restore()).returncode == 0, f"restore failed after rmdir: {result.stderr}")
    return "restore named each empty directory"


run_case(check_restore_names_mount_point)
