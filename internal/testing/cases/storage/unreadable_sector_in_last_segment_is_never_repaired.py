#!/usr/bin/env -S python3 -B
"""Steps: a replica's data directory is on btrfs. While it is stopped, one bit of an old, committed event in its last segment changes on the
device, so a read of that block fails with EIO, as for a bad sector on any file system. The other four voters are healthy. The voter is started,
and started again whenever it exits.
Expected: it repairs the log from the other members, and is ready within 30 s.
CONTROL=1 mounts with nodatasum, so that the read returns the changed bit instead of EIO. In the variant last_batch the event is the newest. It needs root and mkfs.btrfs."""
import mmap
import os
import shutil
import signal
import time

from harness import IS_CONTROL, VARIANT, Cluster, expect, poll_until, require, run_case, run_required, stop_members

VARIANTS = ("old_batch", "last_batch")
IMAGE_PATH, MOUNT_PATH = "disk.img", "disk"


def mount_image():
    run_required("mount", "-o", "loop,nodatasum" if IS_CONTROL else "loop", IMAGE_PATH, MOUNT_PATH)


def flip_bit_on_device(pattern):
    with open(IMAGE_PATH, "r+b") as image, mmap.mmap(image.fileno(), 0) as device:
        require((position := device.find(pattern)) >= 0, "the device does not have the event")
        while position >= 0:
            device[position] ^= 1
            position = device.find(pattern, position + 1)


def check_voter_repairs_its_log():
    require(shutil.which("mkfs.btrfs"), "mkfs.btrfs is not on PATH")
    with open(IMAGE_PATH, "wb") as image:
        image.truncate(1 << 30)
    run_required("mkfs.btrfs", "-q", IMAGE_PATH)
    os.mkdir(MOUNT_PATH)
    mount_image()
    cluster = Cluster(voter_flags=["--compression", "none"])
    damaged, payload = cluster.voters[-1], os.urandom(64 << 10)
    damaged.data_directory = damaged.data_directory.parent.parent / MOUNT_PATH / "data"
    cluster.start_until_ready()
    acknowledged = cluster.voters[0].append_events("old", 1, payload)
    if VARIANT == "old_batch":
        acknowledged |= cluster.voters[0].append_events("new", 50)
    time.sleep(1)
    stop_members([damaged], signal.SIGTERM)
    run_required("umount", MOUNT_PATH)
    flip_bit_on_device(payload[30000:30032])
    mount_image()
    damaged.start_process()
    exit_messages = []

    def restart_and_check_readiness():
        if damaged.process.poll() is not None:
            exit_messages.append(damaged.get_exit_message())
            time.sleep(1)
            damaged.start_process()
        return damaged.is_ready() and not damaged.get_status().get("warnings")

    expect(poll_until(restart_and_check_readiness, 30), f"{damaged.name} has exited {len(exit_messages)} times in 30 s: {exit_messages[-1:]}")
    damaged.expect_events(acknowledged, "after the repair")
    return "the voter repaired its log"


run_case(check_voter_repairs_its_log)
