#!/usr/bin/env -S python3 -B
"""Steps: a single voter's --archive is a container's bind mount of a shared file system. The operator has deleted the file `unconfirmed`, and events are archived.
The voter restarts while that file system is not mounted, so the bind mount shows an empty directory. It acknowledges 20 events.
With CONTROL=1 the empty directory is no mount point, as outside a container.
Expected (docs/archive.md): a voter with "another or an empty archive ... uploads nothing and warns"."""
import os
import signal
from pathlib import Path

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, poll_until, run_case, run_required, start_members, stop_members, wait_until
from lib_known import set_voter_count


def check_empty_archive_is_reported():
    cluster = set_voter_count(Cluster(voter_flags=create_archive_flags()), 1)
    for name in ("shared-file-system", "unmounted-directory"):
        os.mkdir(name)
    run_required("mount", "--bind", "shared-file-system", "archive")
    voter = cluster.start_until_ready().voters[0]
    wait_until(lambda: next(Path("archive").glob("*/unconfirmed"), None), "the file `unconfirmed`").unlink()
    voter.append_events("before", 5)
    cluster.wait_until_archived(5)
    stop_members(cluster.voters, signal.SIGTERM)
    run_required("umount", "archive")
    if not IS_CONTROL:
        run_required("mount", "--bind", "unmounted-directory", "archive")
    start_members(cluster.voters)
    voter.append_events("after", 20)
    poll_until(lambda: cluster.get_archive_end_offset() == 25, 15)
    poll_until(lambda: voter.get_status().get("warnings"), 15)
    status = voter.get_status()
    expect(status.get("warnings") and status["archive"]["end_offset"] == 5,
           f"the shared file system has 5 of 25 events; the status has the warnings {status.get('warnings')} and the archive {status['archive']}")
    return f"the voter uploads nothing, and warns {status['warnings']}"


run_case(check_empty_archive_is_reported)
