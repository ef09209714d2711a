#!/usr/bin/env -S python3 -B
"""Steps: while the archive is unmounted, a rolling restart replaces the IP addresses in --voters and --advertise with host names of the same addresses.
The uploader restarts last, gets its archive back first, and uploads. The cluster changes its leader, takes more events, stops, and is restored from its archive.
Expected: `restore` needs no --prefer, because no copy ran and the voters did not move at once. With CONTROL=1 the archive stays mounted."""
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, NameServer, create_archive_flags, expect, run_case, run_required, stop_members, wait_until
from lib_design import list_objects


def check_switch_is_no_move():
    cluster = Cluster(voter_flags=create_archive_flags(), domain="example.test")
    NameServer(cluster)
    cluster.domain = None
    cluster.start_until_ready().voters[0].append_events("before", 10)
    cluster.wait_until_archived(10)
    last_voter = wait_until(lambda: next((voter for voter in cluster.voters if voter.get_status()["archive"].get("uploader") == voter.name), None), "an uploader")
    cluster.domain = "example.test"
    for voter in sorted(cluster.voters, key=lambda voter: voter is last_voter):
        stop_members([voter], signal.SIGTERM)
        voter.flags = [] if IS_CONTROL else ["--archive", Path("last-mount" if voter is last_voter else "other-mount").absolute()]
        voter.start_process()
        wait_until(voter.is_ready, f"{voter.name} to be ready")
    object_count = len(list_objects())
    for mount in ("last-mount", "other-mount"):
        run_required(QUORLOG, "transfer-leader", "--servers", cluster.servers)
        if cluster.find_leader() is last_voter:  # The leader is the last to upload.
            run_required(QUORLOG, "transfer-leader", "--servers", cluster.servers)
        last_voter.append_events(mount, 10)
        Path(mount).symlink_to("archive")
        wait_until(lambda: len(list_objects()) > object_count, "an upload")
    cluster.wait_until_archived(30)
    stop_members(cluster.members, signal.SIGTERM)
    expect(not (message := cluster.restore_voters()), f"restore failed: {message}")
    return "restore asked nothing"


run_case(check_switch_is_no_move)
