#!/usr/bin/env -S python3 -B
"""Steps: a single voter's --archive is a bind mount of a host's directory, as with `docker run -v /mnt/archive:/archive` or systemd's ReadWritePaths.
The host has not mounted its shared file system there yet. The voter acknowledges more than its local window. The host then mounts the file system,
and the voter restarts with a new bind mount. With CONTROL=1 the voter uses the host's directory itself.
Expected (docs/archive.md: a voter deletes only what its archive has): the voter still serves every acknowledged event."""
import os
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, poll_until, run_case, run_required, start_members, stop_members, wait_until
from lib_known import set_voter_count
from lib_trim import append_large_events


def check_events_outlast_late_mount():
    cluster = set_voter_count(Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]), 1)
    voter, host_directory = cluster.voters[0], "archive" if IS_CONTROL else "host-mount-point"
    os.makedirs(host_directory, exist_ok=True)
    os.mkdir("shared-file-system")
    if not IS_CONTROL:
        run_required("mount", "--bind", host_directory, "archive")
    cluster.start_until_ready()
    append_large_events(voter, "payment", 40)
    poll_until(lambda: voter.get_status()["archive"]["local_start_offset"] > 10, 15)
    stop_members(cluster.voters, signal.SIGTERM)
    if not IS_CONTROL:
        run_required("umount", "archive")
    run_required("mount", "--bind", "shared-file-system", host_directory)
    if not IS_CONTROL:
        run_required("mount", "--bind", host_directory, "archive")
    start_members(cluster.voters)
    wait_until(voter.get_status, "the voter to answer")
    poll_until(lambda: voter.send_request("/v1/events/0")[0] == 200, 10)
    missing_count = sum(voter.send_request(f"/v1/events/{offset}")[0] != 200 for offset in (0, 5, 10))
    expect(missing_count == 0, f"{missing_count} of the acknowledged offsets 0, 5 and 10 are neither on the voter's disk nor in the mounted archive: {voter.send_request('/v1/events/0')}")
    return "the voter serves its events"


run_case(check_events_outlast_late_mount)
