#!/usr/bin/env -S python3 -B
"""Steps: a replica's data directory is on ext4. While it is stopped, one bit changes on the device in the inode of its second segment, so
opening that file fails with EBADMSG, and one bit changes in an event of its third segment. The voter is started beside four healthy ones.
Expected: within 40 s the scrubber finds the third segment's damage, and the voter repairs it; and the voter either repairs the second
segment or reports damage, because a voter that reports none counts as recovered.
Control: the inode stays intact. It needs root, mkfs.ext4 and debugfs."""
import os
import re
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, poll_until, require, run_case, run_required, stop_members, wait_until

IMAGE_PATH, MOUNT_PATH, BLOCK_BYTES = "disk.img", "disk", 4096


def flip_bit(path, position):
    with open(path, "r+b") as file:
        file.seek(position)
        value = file.read(1)[0]
        file.seek(position)
        file.write(bytes([value ^ 1]))


def read_block(path, position):
    with open(path, "rb") as file:
        return os.pread(file.fileno(), BLOCK_BYTES, position)


def check_damage_is_found():
    with open(IMAGE_PATH, "wb") as image:
        image.truncate(2 << 30)
    run_required("mkfs.ext4", "-q", "-b", BLOCK_BYTES, "-O", "metadata_csum", "-e", "continue", IMAGE_PATH)
    os.mkdir(MOUNT_PATH)
    run_required("mount", "-o", "loop", IMAGE_PATH, MOUNT_PATH)
    cluster = Cluster()
    damaged = cluster.voters[-1]
    damaged.data_directory = Path(MOUNT_PATH, "data").resolve()
    cluster.start_until_ready()
    for index in range(280):
        require(cluster.voters[0].try_append(30, f"large-{index}", os.urandom((1 << 20) - 64)), f"append {index} failed")
    wait_until(lambda: damaged.get_status().get("end_offset") == 280, f"{damaged.name} to have all events")
    for voter in cluster.voters:  # Makes the index and the state cover the log, so that a start reads only its end.
        stop_members([voter], signal.SIGTERM)
        voter.start_process()
        wait_until(voter.is_ready, f"{voter.name} to be ready")
    stop_members([damaged], signal.SIGTERM)
    _, second, third, *_ = sorted(damaged.data_directory.glob("log/*.seg"))
    inode_number, original_block = second.stat().st_ino, read_block(third, 1 << 20)
    flip_bit(third, 1 << 20)
    run_required("umount", MOUNT_PATH)
    if not IS_CONTROL:
        block, offset = re.search(r"block (\d+), offset (0x\w+)", run_required("debugfs", "-R", f"imap <{inode_number}>", IMAGE_PATH)).groups()
        flip_bit(IMAGE_PATH, int(block) * BLOCK_BYTES + int(offset, 16) + 8)  # The access time.
    run_required("mount", "-o", "loop", IMAGE_PATH, MOUNT_PATH)
    damaged.start_process()
    is_repaired = poll_until(lambda: read_block(third, 1 << 20) == original_block, 40)
    time.sleep(1)
    status = damaged.get_status()
    is_reported = os.path.exists(second) or status.get("warnings") or damaged.process.poll()
    expect(is_repaired and is_reported, f"third segment repaired: {is_repaired}; second segment readable: {os.path.exists(second)}; state {status.get('state')}, "
           f"ready {status.get('ready')}, warnings {status.get('warnings')}; log: {[line for line in damaged.log_path.read_text().splitlines() if 'scrub' in line][-1:]}")
    return "the damage was found"


run_case(check_damage_is_found)
