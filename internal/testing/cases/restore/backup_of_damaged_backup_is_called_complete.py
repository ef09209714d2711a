#!/usr/bin/env -S python3 -B
"""Steps: a killed voter's directory is on btrfs, where a read of the last written block of its log fails with EIO. The operator runs `backup`, and later moves
that backup with `backup` again. Expected: `verify` calls neither complete, and `restore` needs --accept-loss for each.
CONTROL=1 changes no bit, and both are complete. It needs root and mkfs.btrfs."""
import mmap
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, run_required, run_restore, stop_members
from lib_known import set_voter_count

BLOCK_BYTES = 4096


def check_damage_is_inherited():
    with open("disk.img", "wb") as image:
        image.truncate(1 << 30)
    Path("disk").mkdir()
    run_required("mkfs.btrfs", "-q", "disk.img")
    run_required("mount", "-o", "loop", "disk.img", "disk")
    cluster = set_voter_count(Cluster("disk"), 1).start_until_ready()
    voter, = cluster.voters
    voter.append_events("payment", 20, b"x" * 100)
    voter.append_events("last", 1, bytes(range(256)) * 40)
    stop_members([voter], signal.SIGKILL)
    (voter.data_directory / "synced").unlink(missing_ok=True)  # An idle voter writes it soon after its last batch, and the kill may precede that.
    segment_path, = voter.data_directory.glob("log/*.seg")
    # btrfs keeps no checksums for preallocated space until the file is written again.
    contents = segment_path.read_bytes()[:1 << 20]
    segment_path.unlink()
    segment_path.write_bytes(contents)
    run_required("umount", "disk")
    position = (len(contents.rstrip(b"\0")) - 1) // BLOCK_BYTES * BLOCK_BYTES
    with open("disk.img", "r+b") as image, mmap.mmap(image.fileno(), 0) as device:
        found = -1
        while not IS_CONTROL and (found := device.find(contents[position:position + BLOCK_BYTES], found + 1)) >= 0:
            device[found + 10] ^= 1
    run_required("mount", "-o", "loop", "disk.img", "disk")
    require(IS_CONTROL or "Input/output error" in run_command("cp", segment_path, "/dev/null").stderr, "the segment is readable")

    for source, output in ((voter.data_directory, "first"), ("first", "second")):
        run_required(QUORLOG, "backup", source, "--output", output)
        verification = run_command(QUORLOG, "verify", output)
        restore = run_restore("--source", output, "--data-dir", f"restored-{output}", accepts_unproven=False)
        expect((verification.returncode, restore.returncode) == ((0, 0) if IS_CONTROL else (1, 2)),
               f"for the {output} backup, verify exited with {verification.returncode} and restore with {restore.returncode}: {verification.stdout}")
    return "both backups have the state of their source"


run_case(check_damage_is_inherited)
