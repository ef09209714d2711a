#!/usr/bin/env -S python3 -B
"""Steps: the disks of a cluster without an archive fill up, and an admin trims. The voters then get an archive, lose their disks, and are restored.
Expected (docs/trim.md): appends resume after the trim, and the archive of the trimmed log is a whole backup."""
import os
import signal

from harness import QUORLOG, Cluster, create_archive_flags, expect, list_warnings, poll_until, run_case, run_required, start_members, stop_members
from lib_design import mount_disk
from lib_kafka import run_cli
from lib_trim import append_large_events, expect_log, trim_log


def check_trim_frees_full_disks():
    cluster, acknowledged = Cluster(), {}
    del cluster.voters[1:], cluster.members[1:]
    voter, data = cluster.voters[0], os.urandom(1_000_000)
    mount_disk(voter, 400)
    cluster.start_until_ready()
    run_cli(cluster, "cursors", "set", "report", 0)
    while voter.send_request("/v1/events", data, {"Idempotency-Key": os.urandom(8).hex()})[0] != 507:
        expect(voter.is_running(), "the voter has exited")
    start_offset = voter.get_status()["end_offset"]
    run_cli(cluster, "cursors", "set", "report", start_offset)
    trim_log(cluster, start_offset)
    acknowledged |= append_large_events(voter, "trimmed", 3)

    stop_members([voter], signal.SIGTERM)
    cluster.voter_flags = create_archive_flags()
    start_members([voter])
    acknowledged |= append_large_events(voter, "archived", 3)
    cluster.wait_until_archived(start_offset + 6)
    expect(poll_until(lambda: '"checkpoint"' in open(f"archive/{cluster.get_id()}/manifest").read(), 30), f"no checkpoint: {list_warnings([voter])}")
    stop_members([voter])
    run_required(QUORLOG, "archive", "verify", "--archive", "archive")
    run_required("umount", voter.data_directory)
    expect(not (error := cluster.restore_voters()), error)
    cluster.start_until_ready()
    expect_log(voter, acknowledged, start_offset, "after the restore")
    expect(str(start_offset) in run_cli(cluster, "cursors"), "the cursor is lost")
    return f"the trim of {start_offset} events freed the disk, and the later archive was restored"


run_case(check_trim_frees_full_disks)
