#!/usr/bin/env -S python3 -B
"""Steps: cluster A is restored as docs/operations.md describes, which keeps A's directory as quorlog.old. The restored cluster B
acknowledges and archives 50 events, and then loses all five data disks. The operator repeats the documented command,
`restore --source quorlog.old --archive archive`; docs/archive.md says to name every directory, "even a damaged or outdated one".
Expected: restore keeps the events of B that the archive has, or stops with `choose one of the clusters`.
CONTROL=1 omits --source."""
import shutil
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, run_required, run_restore, stop_members


def restore_directory(*flags):
    shutil.rmtree("restored", ignore_errors=True)
    return run_restore("--archive", "archive", "--data-dir", "restored", *flags)


def start_restored_cluster(cluster):
    for voter in cluster.voters:
        shutil.rmtree(voter.data_directory, ignore_errors=True)
        voter.replace_runtime_directory()
        run_required("cp", "-a", "restored", voter.data_directory)
    cluster.start_until_ready()


def check_archived_events_are_restored():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    acknowledged = cluster.voters[0].append_events("first", 10)
    cluster.wait_until_archived(10)
    stop_members(cluster.members, signal.SIGTERM)
    cluster.voters[0].data_directory.rename("quorlog.old")
    result = restore_directory("--source", "quorlog.old")
    require(result.returncode == 0, f"the first restore failed: {result.stderr}")
    start_restored_cluster(cluster)
    second_cluster_id = cluster.voters[0].get_status()["cluster_id"]
    acknowledged |= cluster.voters[0].append_events("second", 50)
    cluster.wait_until_archived(60)
    stop_members(cluster.members)

    result = restore_directory(*([] if IS_CONTROL else ["--source", "quorlog.old"]))
    if result.returncode:
        expect(second_cluster_id in result.stderr, f"restore failed without naming cluster {second_cluster_id}: {result.stderr}")
        result = restore_directory("--cluster-id", second_cluster_id)
        require(result.returncode == 0, f"restore --cluster-id failed: {result.stderr}")
    start_restored_cluster(cluster)
    cluster.voters[0].expect_events(acknowledged, f"restore exited with 0 and printed {result.stdout!r}; afterwards")
    return "all 60 archived events were restored"


run_case(check_archived_events_are_restored)
