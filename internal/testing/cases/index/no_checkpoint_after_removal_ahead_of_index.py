#!/usr/bin/env -S python3 -B
"""Steps: another program keeps all voters' disks full, which must not make them remove unindexed segments. The voters are restarted one at a time, and the program's file is deleted.
The archive is unreachable from before the restarts. VARIANT=replace instead replaces one voter's disk at the end.
Expected: the replacement recovers; appends continue during the outage. CONTROL=1 leaves the disks with free space."""
import os
import shutil
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, list_states, list_warnings, poll_until, run_case, start_process, stop_members, stop_processes, wait_until
from lib_design import append_random_events, get_local_start_offset
from lib_voters import get_filler_path, mount_disk

VARIANT = os.environ.get("VARIANT", "outage")
RUNAWAY_WRITER = """import os, sys, time
os.nice(-19)
descriptors = [os.open(path, os.O_WRONLY) for path in sys.argv[1:]]
while True:
    for descriptor in descriptors:
        if free_bytes := os.fstatvfs(descriptor).f_bavail * 4096:
            try:
                os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, free_bytes)
            except OSError:
                pass"""


def check_cluster_continues():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "16MiB"])
    voters = cluster.voters
    for voter in voters:
        mount_disk(voter)
    cluster.start_until_ready()
    acknowledged = append_random_events(voters[0], "first", int(os.environ.get("EVENT_COUNT", 60)), 200 << 10)
    cluster.wait_until_archived(len(acknowledged))
    time.sleep(2)
    for voter in voters:  # A shutdown writes the checkpoint of the replicated state, which also limits the removal.
        stop_members([voter], signal.SIGTERM)
        voter.start_process()
        wait_until(voter.is_ready, voter.name)
    print("before", list(map(get_local_start_offset, voters)), flush=True)
    for voter in voters:
        get_filler_path(voter).touch()
    writers = [] if IS_CONTROL else [start_process("writer.log", sys.executable, "-c", RUNAWAY_WRITER, *map(get_filler_path, voters))]
    time.sleep(6)
    print("full", list(map(get_local_start_offset, voters)), [sorted(os.listdir(voter.data_directory / "index")) for voter in voters], flush=True)
    if VARIANT == "outage":
        os.rename("archive", "archive.unreachable")
    for voter in voters:
        stop_members([voter], signal.SIGTERM)
        voter.start_process()
        poll_until(voter.is_ready, 2)
    stop_processes(writers)
    for voter in voters:
        get_filler_path(voter).unlink(missing_ok=True)
    expect(voters[0].try_append(15), f"no append with free disks; {list_states(voters)} {list_warnings(voters)}")
    if VARIANT == "replace":
        stop_members([voters[4]])
        shutil.rmtree(voters[4].data_directory)
        voters[4].start_process()
        expect(poll_until(voters[4].is_ready, int(os.environ.get("RECOVERY_TIMEOUT", 15))), f"the replacement is not ready; {list_states(voters)} {list_warnings(voters)} {voters[0].log_path.read_text()[-250:]}")
    expect(voters[0].try_append(3, acknowledged[0], b"other") == {}, "a request ID was stored twice")
    return "the cluster continued"


run_case(check_cluster_continues)
