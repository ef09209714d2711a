#!/usr/bin/env -S python3 -B
"""Steps: random_faults.py, with each data directory and the archive on an ext4 image of its own. A reboot shuts the file system down without
a flush of its journal, so unsynced writes are lost. The fault `blackout` does so for all members and the archive at once.
Expected: the same as in random_faults.py. Further settings: MOUNT_OPTIONS, BLACKOUT_PROBABILITY."""
import fcntl
import os
import signal
import struct
from pathlib import Path

import harness
import random_faults
from harness import poll_until, require, run_command, run_required

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
MOUNT_OPTIONS = os.environ.get("MOUNT_OPTIONS", "loop,commit=60")


def mount_disk(name):
    run_required("mount", "-o", MOUNT_OPTIONS, f"images/{name}", name)


def create_disk(name, size):
    os.makedirs(name, exist_ok=True)
    run_required("truncate", "-s", size, f"images/{name}")
    run_required("mkfs.ext4", "-q", f"images/{name}")
    mount_disk(name)


def shut_down_disk(name):
    require(os.path.ismount(name), f"{name} is not a mount point")
    descriptor = os.open(name, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def remount_disk(name):
    require(poll_until(lambda: run_command("umount", name).returncode == 0, 10), f"{name} is busy")
    mount_disk(name)


class PowerCutRun(random_faults.Run):
    def __init__(self):
        os.mkdir("images")
        run_required("mount", "-t", "tmpfs", "-o", "size=24g", "tmpfs", "images")
        create_disk("archive", "3G")
        os.rmdir("archive/lost+found")
        run_required("sync", "-f", "archive")
        super().__init__()
        for member in self.voters + self.followers:
            create_disk(f"disk-{member.name}", "4G")
            member.data_directory = Path(f"disk-{member.name}/data").resolve()

    def cut_power(self, targets, further_disks=()):
        disks = [*(f"disk-{member.name}" for member in targets if member.role != "gateway"), *further_disks]
        harness.signal_members(targets, signal.SIGSTOP)
        for name in disks:
            shut_down_disk(name)
        for member in targets:
            self.stop(member)
        for name in disks:
            remount_disk(name)
        self.hold(0.1, 0.3, 1, 3)
        for member in targets:
            member.replace_runtime_directory()
            member.start_process()

    def inject_reboot(self, targets):
        self.cut_power(targets)
        while random_faults.rng.random() < 0.4:  # Another cut, during the recovery.
            self.hold(0.05, 0.15, 0.3, 0.6, 1.5)
            self.cut_power(targets)

    def start_fault(self):
        if random_faults.rng.random() >= float(os.environ.get("BLACKOUT_PROBABILITY", 0.08)):
            return super().start_fault()
        for thread in self.threads:
            thread.join()
        if poll_until(lambda: self.find_leader() and not self.lost, 10):
            self.log("blackout " + " ".join(voter.name.replace("oter-", "") for voter in self.voters))
            self.cut_power(self.members, ["archive"])
            is_ready = poll_until(lambda: harness.are_ready(self.voters), 30)
            self.log("    ended: blackout v1 v2 v3 v4 v5")
            if not is_ready:
                self.problems.append(f"30 s after a blackout the voters are {harness.list_states(self.voters)}: {harness.list_warnings(self.voters)}")
                self.log(self.problems[-1])


os.environ.setdefault("FAULTS", "reboot reboot reboot reboot reboot kill terminate pause isolate one_way transfer delay")
harness.run_case(lambda: PowerCutRun().run(), go_programs=["load"], timeout_seconds=random_faults.SECONDS + 420)
