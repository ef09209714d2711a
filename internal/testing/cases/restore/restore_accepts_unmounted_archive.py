#!/usr/bin/env -S python3 -B
"""Steps: voter-1 stops after 10 events. The others acknowledge and archive 50 more, and then lose their disks. The operator runs
`restore --source VOTER_1 --archive archive` on a host where the archive is not mounted, so its mount point is an empty directory.
Voter-1's directory records that the archive has objects of this cluster. The voters then start with the archive mounted.
Expected: restore fails, as it does without --source ("holds no archive"), or at least warns. It must not report the 50 archived
events as lost and give their offsets to new events. CONTROL=1 leaves the archive mounted."""
import shutil
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, require, run_case, run_required, run_restore, stop_members


def check_archived_events_are_restored():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    survivor, *others = cluster.voters
    acknowledged = survivor.append_events("first", 10)
    cluster.wait_until_archived(10)
    acknowledged |= survivor.append_events("second", 1)  # The survivor has applied the archive's record.
    stop_members([survivor], signal.SIGTERM)
    acknowledged |= others[0].append_events("third", 49)
    cluster.wait_until_archived(60)
    stop_members(others)

    flags = ["--source", survivor.data_directory, "--archive", "archive", "--data-dir", "restored"]
    if not IS_CONTROL:
        run_required("mount", "-t", "tmpfs", "tmpfs", "archive")  # Shows an empty mount point.
    result = run_restore(*flags)
    if not IS_CONTROL:
        run_required("umount", "archive")
    if result.returncode or result.stderr or "warning" in result.stdout.lower():
        shutil.rmtree("restored", ignore_errors=True)
        result = run_restore(*flags)
        require(result.returncode == 0, f"restore failed with the archive mounted: {result.stderr}")
    for voter in cluster.voters:
        shutil.rmtree(voter.data_directory)
        voter.replace_runtime_directory()
        run_required("cp", "-a", "restored", voter.data_directory)
    cluster.start_until_ready()
    survivor.expect_events(acknowledged, f"restore exited with 0 and printed {result.stdout!r}; afterwards")
    return "all 60 archived events were restored"


run_case(check_archived_events_are_restored)
