#!/usr/bin/env -S python3 -B
"""Steps: all members stop, and a voter's directory is copied to btrfs. One bit of its last acknowledged event changes on the device, so that
a read of that block fails with EIO. The operator runs `quorlog restore` with that directory, and then with an intact one as well.
Expected: the first restore stops and names the directory, and the second has every event. CONTROL=1 changes no bit. It needs root and mkfs.btrfs."""
import os
import signal
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, poll_until, require, run_case, run_required, run_restore, stop_members
from lib_design import append_random_events, evict_cached_pages, flip_bit_on_device, mount_archive


def check_restore_reports_unreadable_end():
    mount_archive("btrfs")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    data = os.urandom(32 << 10)
    acknowledged = append_random_events(gateway, "first", 5, 16 << 10) | gateway.append_events("last", 1, data)
    leader = cluster.find_leader()
    require(poll_until(lambda: len(leader.read_events()) == len(acknowledged), 10), "the leader lacks events")
    stop_members(cluster.members, signal.SIGKILL)
    run_required("cp", "-a", "--sparse=always", leader.data_directory, "archive/voter")
    segment = max(Path("archive/voter").glob("*/*.seg"))
    position = segment.read_bytes().find(data[16000:16064])
    require(position >= 0, "the last segment lacks the last event")
    if not IS_CONTROL:
        flip_bit_on_device(segment, position)
    evict_cached_pages(segment)

    complete = f"ends at offset {len(acknowledged)}"
    alone = run_restore("--source", "archive/voter", "--data-dir", "alone")
    output = alone.stdout + alone.stderr
    expect(complete in output if alone.returncode == 0 else "archive/voter" in output and "--end-offset 5" in output,
           f"{len(acknowledged)} events were acknowledged, and restore exited with {alone.returncode}: {output}")
    both = run_restore("--source", "archive/voter", "--source", leader.data_directory, "--data-dir", "both")
    expect(both.returncode == 0 and complete in both.stdout + both.stderr, f"with an intact copy, restore exited with {both.returncode}: {both.stderr}")
    return "restore dropped no event silently"


run_case(check_restore_reports_unreadable_end)
