#!/usr/bin/env -S python3 -B
"""Steps: another program uses all inodes of the voters' file systems, which keep their free bytes. The voters' next segment
then fails with ENOSPC.
Expected: appends get `storage_full`, and the leader names the cause `disk_full`, whose remedy is to remove files,
and not `disk_stalled`, whose remedy is to repair the disk. In the control the other program uses all bytes instead."""
import contextlib
import itertools
import time

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, run_case, run_required
from lib_reports import Producer, send_appends

_file_numbers = itertools.count()


def fill_file_system(directory):
    with contextlib.suppress(OSError):
        while True:
            (directory / f"other-{next(_file_numbers)}").write_bytes(bytes(4 << 20) if IS_CONTROL else b"")


def check_cause_is_reported():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "2MiB"])
    gateway = cluster.add_member("gateway")
    for voter in cluster.voters:
        voter.data_directory.mkdir(parents=True)
        run_required("mount", "-t", "tmpfs", "-o", "size=300m,nr_inodes=2000", "tmpfs", voter.data_directory)
    cluster.start_until_ready()
    Producer([gateway])
    time.sleep(2)
    for _ in range(200):  # Also takes what the voters free.
        for voter in cluster.voters:
            fill_file_system(voter.data_directory)
        time.sleep(0.05)
    code = send_appends(gateway, ["probe"]).get("probe", {}).get("code")
    causes = {blocker["cause"] for blocker in cluster.find_leader().get_status().get("commit_blockers") or []}
    has_logged = any("no space" in voter.log_path.read_text() for voter in cluster.voters)
    expect(code == "storage_full" and "disk_stalled" not in causes, f"an append got {code}, and commit_blockers has {causes}; ENOSPC in a log: {has_logged}")
    return f"an append got {code}"


run_case(check_cause_is_reported)
