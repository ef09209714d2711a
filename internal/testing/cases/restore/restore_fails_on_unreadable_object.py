#!/usr/bin/env -S python3 -B
"""Steps: the archive is a directory on btrfs, and one bit of its first object changes on the device, so that a read of that block fails with EIO.
All members stop. The operator runs `quorlog restore` with the archive and with a voter's directory that has the whole log.
Expected: restore "fills damage or a removed prefix in one copy from the others", and ends at the last acknowledged event.
CONTROL=1 mounts with nodatasum, so that the same read returns the changed bit instead of EIO. It needs root and mkfs.btrfs."""
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, get_last_line, run_case, run_restore, stop_members
from lib_design import archive_first_events, evict_cached_pages, flip_bit_on_device, list_objects, mount_archive


def check_restore_fills_unreadable_object():
    mount_archive("btrfs", "nodatasum" if IS_CONTROL else "defaults")
    cluster = Cluster(voter_flags=create_archive_flags("1s"))
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    acknowledged = archive_first_events(cluster, gateway)
    stop_members(cluster.members, signal.SIGTERM)
    flip_bit_on_device(list_objects()[0])
    evict_cached_pages(list_objects()[0])

    restore = run_restore("--source", cluster.voters[0].data_directory, "--archive", "archive", "--data-dir", "restored", timeout_seconds=120)
    exit_code, output = restore.returncode, restore.stdout + restore.stderr
    expect(exit_code == 0 and f"ends at offset {len(acknowledged)}" in output, f"restore exited with {exit_code}: {get_last_line(output)}")
    return f"restore kept all {len(acknowledged)} events"


run_case(check_restore_fills_unreadable_object)
