#!/usr/bin/env -S python3 -B
"""Steps: the five voters use ext4, ext4 without birth times, XFS, btrfs and overlayfs. They are killed, and their file systems are unmounted
and mounted in the opposite order, so that the loop devices change, twice. It needs root for those devices.
Expected: no directory counts as a copy, so the cluster resumes with the same directory IDs and generations."""
import shutil
from pathlib import Path

from harness import Cluster, are_ready, expect, list_warnings, poll_until, require, run_case, run_required, start_members, wait_until
from lib_known import cut_power

FORMAT_COMMANDS = [["mkfs.ext4"], ["mkfs.ext4", "-I", "128"], ["mkfs.xfs"], ["mkfs.btrfs"]]


def mount_file_systems(voters):
    for voter in voters:
        if (image := Path(f"{voter.name}.img")).exists():
            run_required("mount", "-o", "loop", image, voter.data_directory)
        else:
            run_required("mount", "-t", "overlay", "-o", "lowerdir=lower,upperdir=upper,workdir=work", "overlay", voter.data_directory)


def check_remounts():
    cluster = Cluster()
    voters = cluster.voters
    for directory in ["lower", "upper", "work", *(voter.data_directory for voter in voters)]:
        Path(directory).mkdir(parents=True)
    for voter, command in zip(voters, FORMAT_COMMANDS):
        require(shutil.which(command[0]), f"{command[0]} is not on PATH")
        with open(f"{voter.name}.img", "wb") as image:
            image.truncate(1 << 30)
        run_required(*command, "-q", image.name)
    mount_file_systems(voters)
    acknowledged = cluster.start_until_ready().voters[0].append_events("before", 5)

    def list_owners():
        owners = [(assignment["generation"], assignment.get("directory_id")) for assignment in cluster.find_leader().get_status()["assignments"]]
        return all(directory_id for _, directory_id in owners) and owners

    expected = wait_until(list_owners, "the first assignments")
    birth_times = [(voter.data_directory / "directory-id").read_text().split()[2] for voter in voters]
    require([time == "0" for time in birth_times[:4]] == [False, True, False, False], f"the birth times are {birth_times}")
    for order in (voters[::-1], voters):
        cut_power(voters)
        for voter in voters:
            run_required("umount", voter.data_directory)
        mount_file_systems(order)
        start_members(voters)
        expect(poll_until(lambda: are_ready(voters), 30), f"after the remount, the voters warn {list_warnings(voters)}")
        expect((owners := wait_until(list_owners, "the assignments")) == expected, f"the owners are {owners}, expected {expected}")
    voters[0].expect_events(acknowledged, "after the remounts")
    return "five file systems kept their directory IDs"


run_case(check_remounts)
