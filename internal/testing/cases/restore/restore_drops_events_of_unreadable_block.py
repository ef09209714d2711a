#!/usr/bin/env -S python3 -B
"""Steps: one voter's directory survives, on btrfs. One bit of the last written block of its last segment changes on the device, so a read of
that block fails with EIO. The block holds many acknowledged batches. The operator runs `verify` and `restore --source`.
Expected (A21, A26, docs/cli.md "verify"): both report the read error, because it is no incomplete write. A restore that exits with 0 has every event.
CONTROL=1 changes no bit. It needs root and mkfs.btrfs."""
import json
import mmap
import shutil
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, run_required, run_restore, stop_members

BLOCK_BYTES = 4096


def flip_bit_in_block(image_path, block):
    with open(image_path, "r+b") as image, mmap.mmap(image.fileno(), 0) as device:
        position = device.find(block)
        require(position >= 0, f"{image_path} does not have the block")
        device[position + 100] ^= 1


def check_read_error_is_reported():
    cluster = Cluster().start_until_ready()
    leader = cluster.find_leader()
    segment_path, = leader.data_directory.glob("log/*.seg")

    def read_written_bytes():
        with open(segment_path, "rb") as segment:
            return segment.read(1 << 20).rstrip(b"\0")
    acknowledged = leader.append_events("event", 100)
    while len(read_written_bytes()) % BLOCK_BYTES < 3500:
        acknowledged |= leader.append_events(f"filler-{len(acknowledged)}", 1)
    stop_members(cluster.voters)
    written = read_written_bytes()

    with open("disk.img", "wb") as image:
        image.truncate(300 << 20)
    Path("disk").mkdir()
    run_required("mkfs.btrfs", "-q", "disk.img")
    run_required("mount", "-o", "loop", "disk.img", "disk")
    shutil.copytree(leader.data_directory, "disk/source")
    run_required("umount", "disk")
    if not IS_CONTROL:
        flip_bit_in_block("disk.img", written[len(written) // BLOCK_BYTES * BLOCK_BYTES:])
    run_required("mount", "-o", "loop", "disk.img", "disk")
    require(IS_CONTROL or "Input/output error" in run_command("cp", Path("disk/source/log", segment_path.name), "/dev/null").stderr, "the segment is readable")

    verification = run_command(QUORLOG, "verify", "disk/source")
    restore = run_restore("--json", "--source", "disk/source", "--data-dir", "restored")
    end_offset = json.loads(restore.stdout)["end_offset"] if restore.returncode == 0 else None
    expect(end_offset in (None, len(acknowledged)) and (IS_CONTROL or verification.returncode == 1),
           f"verify exited with {verification.returncode}, and restore with {restore.returncode} and end_offset {end_offset}; "
           f"{len(acknowledged)} events were acknowledged, and the standard error of restore is {restore.stderr!r}")
    return f"restore exited with {restore.returncode} and end_offset {end_offset}"


run_case(check_read_error_is_reported)
