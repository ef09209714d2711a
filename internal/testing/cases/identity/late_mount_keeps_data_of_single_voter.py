#!/usr/bin/env -S python3 -B
"""Steps: a single voter acknowledges 5 events. It then starts on the empty mount point of its data disk, and the operator creates a new log there. The disk is
mounted while it runs, and the voter is restarted.
Expected: the voter exits without writing to the disk, and after the restart it continues the original log. CONTROL=1 mounts the disk before the start."""
import os
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, poll_until, require, run_case, run_command, run_required, stop_members, wait_until


def check_original_log_survives():
    cluster = Cluster()
    cluster.voters = cluster.members = cluster.voters[:1]
    voter = cluster.start_until_ready().voters[0]
    voter.append_events("first", 5)
    stop_members([voter], signal.SIGTERM)
    os.rename(voter.data_directory, "disk")
    os.mkdir(voter.data_directory)
    voter.replace_runtime_directory()
    if not IS_CONTROL:
        voter.start_process()
        require(not (error := cluster.run_formation("create")), error)
        # A write that the voter starts between the mount and its next check is not prevented. Its only delayed writes are the first checkpoint and the end of the idle log.
        synced_path = voter.data_directory / "synced"
        wait_until(lambda: (voter.data_directory / "logstate").exists() and synced_path.exists() and any(synced_path.read_bytes()), "the first checkpoint")
        previous_record = synced_path.read_bytes()
        voter.append_events("second", 1)
        wait_until(lambda: synced_path.read_bytes() != previous_record, "the voter to record the end of its log")
        wait_until(lambda: time.time() - max(path.stat().st_mtime for path in voter.data_directory.rglob("*") if path.suffix != ".tmp") > 3, "the voter to be idle")
    run_required("mount", "--bind", "disk", voter.data_directory)
    expect(poll_until(lambda: voter.process.poll() is not None, 15), "the voter kept running on the mounted disk")
    verification = run_command(QUORLOG, "verify", "disk")
    expect(verification.returncode == 0, f"verify printed {verification.stdout}")
    voter.replace_runtime_directory()
    cluster.start_until_ready()
    receipt = voter.append_events("third", 1)
    expect(receipt == {5: "third-0"}, f"the next append got {receipt}, expected offset 5")
    return "the original log continued"


run_case(check_original_log_survives)
