#!/usr/bin/env -S python3 -B
"""Steps: the archive is a directory on btrfs. One bit of the first object changes on the device while all five voters still have its events.
The file system detects that, so a read of that block fails with EIO, as it does for a bad sector on any file system. Appends continue until
the log is larger than a voter's disk. No process is stopped meanwhile.
Expected: "An object is damaged or missing, and a voter still has its events: the voter writes it again before it removes them",
so every acknowledged event stays readable. CONTROL=1 mounts with nodatasum, so that the same read returns the changed bit instead of EIO.
It needs root and mkfs.btrfs."""
import os
import time

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, list_warnings, poll_until, run_case
from lib_design import (archive_first_events, evict_cached_pages, expect_readable_after_restart, flip_bit_on_device, get_local_start_offset,
                        list_objects, mount_archive, mount_disk)

DISK_MIB = 320  # The reserve is 256 MiB.


def check_unreadable_object_is_rewritten():
    mount_archive("btrfs", "nodatasum" if IS_CONTROL else "defaults", size_mib=1024)
    cluster = Cluster(voter_flags=[*create_archive_flags("1s"), "--local-window", "16MiB"])
    for voter in cluster.voters:
        mount_disk(voter, DISK_MIB)
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    acknowledged = archive_first_events(cluster, gateway)
    flip_bit_on_device(list_objects()[0])
    evict_cached_pages(list_objects()[0])

    for step in range(DISK_MIB // 8 + 4):
        for index in range(8):
            if not gateway.try_append(30, f"later-{step}-{index}", os.urandom((1 << 20) - 64)):
                expect(False, f"appends stopped after {8 * step + index} MiB, and the voters warn: {list_warnings(cluster.voters)[:1]}")
        time.sleep(0.5)  # Keeps the rate below that of the uploads.
    poll_until(lambda: all(get_local_start_offset(voter) >= 24 for voter in cluster.voters), 30)
    expect_readable_after_restart(cluster, gateway, acknowledged)
    return "the damaged object was written again, and all events are readable"


run_case(check_unreadable_object_is_rewritten)
