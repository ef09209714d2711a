#!/usr/bin/env -S python3 -B
"""Steps: the archive is a directory on btrfs. One bit in the first block of its newest object changes on the device, so that a read of the
object's index fails with EIO. All voters still have its events. More events are appended.
Expected: a voter writes the object again, and uploads continue. CONTROL=1 mounts with nodatasum, so that the same read returns the changed
bit instead of EIO. It needs root and mkfs.btrfs."""
from harness import IS_CONTROL, Cluster, create_archive_flags, expect, list_warnings, poll_until, run_case
from lib_design import (append_random_events, archive_first_events, evict_cached_pages, expect_readable_after_restart, flip_bit_on_device,
                        list_objects, mount_archive)


def check_uploads_continue():
    mount_archive("btrfs", "nodatasum" if IS_CONTROL else "defaults")
    cluster = Cluster(voter_flags=create_archive_flags("1s"))
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    acknowledged = archive_first_events(cluster, gateway)
    flip_bit_on_device(list_objects()[-1], position=20)
    evict_cached_pages(list_objects()[-1])

    acknowledged |= append_random_events(gateway, "later", 4, 16 << 10)
    expect(poll_until(lambda: cluster.get_archive_end_offset() == len(acknowledged), 45),
           f"the archive still ends at offset {cluster.get_archive_end_offset()}, and the voters warn: {list_warnings(cluster.voters)[:1]}")
    expect_readable_after_restart(cluster, gateway, acknowledged)
    return "uploads continued"


run_case(check_uploads_continue)
