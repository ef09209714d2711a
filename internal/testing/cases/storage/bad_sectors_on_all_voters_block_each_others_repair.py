#!/usr/bin/env -S python3 -B
"""Steps: the data directories are on btrfs. While the voters are stopped, each gets three bad sectors in its first, sealed segment: voter N under
the events 3N - 1, 3N + 19 and 3N + 39. A read of such a block fails with EIO. Every event is intact on at least four disks. The voters are started.
Expected: they repair each other, and all events are readable within 30 s.
With CONTROL=1 each voter has only the second of its bad sectors. VOTER_COUNT=3 uses three voters. It needs root and mkfs.btrfs."""
import mmap
import os
import shutil
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, are_ready, expect, list_warnings, poll_until, require, run_case, run_required, start_members, stop_members
from lib_known import set_voter_count

EVENT_COUNT, EVENT_BYTES = 60, 200 << 10


def mount_image(voter):
    run_required("mount", "-o", "loop", f"{voter.name}.img", voter.name)


def flip_bits_on_device(voter, patterns):
    with open(f"{voter.name}.img", "r+b") as image, mmap.mmap(image.fileno(), 0) as device:
        for pattern in patterns:
            require((position := device.find(pattern)) >= 0, "the device does not have the event")
            while position >= 0:
                device[position] ^= 1
                position = device.find(pattern, position + 1)


def list_unreadable_offsets(voter):
    """Return the first unreadable offset, if any, as a list."""
    return next(([offset] for offset in range(EVENT_COUNT) if not voter.read_events(f"from={offset}&limit=1")), [])


def check_voters_repair_each_other():
    require(shutil.which("mkfs.btrfs"), "mkfs.btrfs is not on PATH")
    cluster = set_voter_count(Cluster(voter_flags=["--compression", "none", "--tail-size", "1MiB"]), int(os.environ.get("VOTER_COUNT", 5)))
    for voter in cluster.voters:
        with open(f"{voter.name}.img", "wb") as image:
            image.truncate(900 << 20)
        run_required("mkfs.btrfs", "-q", f"{voter.name}.img")
        os.mkdir(voter.name)
        mount_image(voter)
        voter.data_directory = Path(voter.name, "data").resolve()
    leader, payloads = cluster.start_until_ready().find_leader(), [os.urandom(EVENT_BYTES) for _ in range(EVENT_COUNT)]
    for index, payload in enumerate(payloads):
        leader.append_events(f"payment-{index}", 1, payload)
    for index in range(60):
        leader.append_events(f"filler-{index}", 1, os.urandom(1000 << 10))
    time.sleep(2)
    stop_members(cluster.voters, signal.SIGTERM)
    for index, voter in enumerate(cluster.voters):
        run_required("umount", voter.name)
        offsets = [22 + 3 * index] if IS_CONTROL else [first + 3 * index for first in (2, 22, 42)]
        flip_bits_on_device(voter, [payloads[offset][30000:30032] for offset in offsets])
        mount_image(voter)
    start_members(cluster.voters)
    poll_until(lambda: are_ready(cluster.voters), 10)
    time.sleep(5)
    is_repaired = poll_until(lambda: not list_unreadable_offsets(leader) and not list_warnings(cluster.voters), 15)
    is_appendable = bool(leader.try_append(3))
    expect(is_repaired and is_appendable, f"the first unreadable offset is {list_unreadable_offsets(leader)}; an append is acknowledged: {is_appendable}; "
                                          f"warnings: {list_warnings(cluster.voters)}")
    return "the voters repaired each other"


run_case(check_voters_repair_each_other)
