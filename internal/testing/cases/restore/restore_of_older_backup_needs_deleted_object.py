#!/usr/bin/env -S python3 -B
"""Steps: a cluster trims at offset 12, and a voter is backed up at offset 20. The cluster later trims at offset 32, and deletes those objects. The operator goes back
to offset 20, with the archive and that backup, which has every event from offset 12 on. With CONTROL=1 the backup precedes any trim.
Expected (docs/trim.md: "unless you add an older backup as a --source"): `restore` succeeds, and the new cluster has the events from the backup's start to offset 20."""
import glob
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, are_ready, create_archive_flags, expect, get_last_line, run_case, run_command, run_required, stop_members, wait_until
from lib_kafka import run_cli
from lib_known import copy_directory, set_voter_count
from lib_trim import expect_log, trim_log


def check_older_backup_is_restored():
    old, acknowledged = set_voter_count(Cluster("production", create_archive_flags()), 3).start_until_ready(), {}

    def append_objects(*end_offsets):
        for end_offset in end_offsets:
            acknowledged.update(old.voters[0].append_events(f"payment-{end_offset}", 5))
            old.wait_until_archived(end_offset)

    run_cli(old, "config", "set", "trim-grace-period", "1s")
    append_objects(5, 10, 15)
    if not IS_CONTROL:
        trim_log(old, 12)
    append_objects(20)
    wait_until(lambda: len(old.voters[2].get_json("/v1/events?from=19").get("events", [])) == 1, "the third voter to have offset 19")
    stop_members(old.voters[2:], signal.SIGTERM)
    run_required(QUORLOG, "backup", old.voters[2].data_directory, "--output", "backup")
    old.voters[2].start_process()
    wait_until(lambda: are_ready(old.voters), "all voters to be ready")
    append_objects(25, 30)
    earlier_paths = set(glob.glob("archive/*/objects/*/*"))
    append_objects(35, 40)
    trim_log(old, 32)
    wait_until(lambda: earlier_paths.isdisjoint(glob.glob("archive/*/objects/*/*")), "the deletion of the trimmed objects")
    stop_members(old.voters, signal.SIGTERM)

    result = run_command(QUORLOG, "restore", "--archive", "archive", "--source", "backup", "--cluster-id", old.id, "--end-offset", 20, "--accept-loss", "--rehearsal",
                         "--data-dir", "output")
    expect(result.returncode == 0, f"`restore` exited with {result.returncode}: {get_last_line(result.stderr)}")
    new = set_voter_count(Cluster("rehearsal", create_archive_flags()), 1)
    copy_directory("output", new.voters[0].data_directory)
    expect_log(new.start_until_ready().voters[0], {offset: acknowledged[offset] for offset in range(20)}, 0 if IS_CONTROL else 12, "after the restore")
    return "the older backup was restored"


run_case(check_older_backup_is_restored)
