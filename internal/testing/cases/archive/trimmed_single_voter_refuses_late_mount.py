#!/usr/bin/env -S python3 -B
"""Steps: a single voter first starts while the file system of its --archive is not mounted, so it marks the directory as unconfirmed. A trim passes its local
window, and its grace period ends. The file system is then mounted, as the documents advise, and the voter restarts. With CONTROL=1 nothing is trimmed.
Expected (docs/archive.md: it "keeps all its events until you delete that file or mount the file system"): the mounted archive gets the events."""
import os
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, poll_until, run_case, run_required, start_members, stop_members, wait_until
from lib_kafka import run_cli
from lib_known import set_voter_count
from lib_trim import append_large_events, trim_log


def check_mounted_archive_is_used():
    cluster = set_voter_count(Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]), 1).start_until_ready()
    voter = cluster.voters[0]
    append_large_events(voter, "payment", 40)
    cluster.wait_until_archived(40)
    if not IS_CONTROL:
        run_cli(cluster, "config", "set", "trim-grace-period", "1s")
        trim_log(cluster, 39)
        wait_until(lambda: voter.get_status()["archive"]["local_start_offset"] > 0, "the removal of the trimmed segments")
    stop_members(cluster.voters, signal.SIGTERM)
    os.mkdir("shared-file-system")
    run_required("mount", "--bind", "shared-file-system", "archive")
    start_members(cluster.voters)
    append_large_events(voter, "later", 5)
    expect(poll_until(lambda: cluster.get_archive_end_offset() == 45, 25),
           f"25 s after the mount, the archive has the entries {os.listdir('archive')}, and the voter warns {voter.get_status().get('warnings')}")
    return "the mounted archive has every event"


run_case(check_mounted_archive_is_used)
