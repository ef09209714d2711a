#!/usr/bin/env -S python3 -B
"""Steps: the archive is a directory on ext4. One bit of the first object changes on the device while all five voters still have its events.
The object's pages stay in the page cache, where the uploader's own read-back put them. Appends move its events out of the local window, and
no process is stopped meanwhile. The cached pages are evicted afterwards, as by a reboot.
Expected: the uploader "reads every byte again" before the voters delete their copies, and writes a damaged object again, so
every acknowledged event stays readable. CONTROL=1 evicts the cached pages right after the damage. It needs root and mkfs.ext4."""
from harness import IS_CONTROL, Cluster, create_archive_flags, poll_until, run_case
from lib_design import (append_random_events, archive_first_events, evict_cached_pages, expect_readable_after_restart, flip_bit_on_device,
                        get_local_start_offset, list_objects, mount_archive)


def check_verification_reads_the_device():
    mount_archive("ext4")
    cluster = Cluster(voter_flags=[*create_archive_flags("1s"), "--local-window", "1MiB"])
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    acknowledged = archive_first_events(cluster, gateway)
    flip_bit_on_device(list_objects()[0])
    if IS_CONTROL:
        evict_cached_pages(list_objects()[0])

    append_random_events(gateway, "later", 8, 250 << 10)
    poll_until(lambda: all(get_local_start_offset(voter) >= 24 for voter in cluster.voters), 30)
    expect_readable_after_restart(cluster, gateway, acknowledged)
    return "the damaged object was written again, and all events are readable"


run_case(check_verification_reads_the_device)
