#!/usr/bin/env -S python3 -B
"""Steps: 100 events are appended, and the log is idle for 2 s. One voter is killed after 120 events, and the others right after 150.
The transfer of the leader's directory (top-level files first, as by rsync) is cut inside its segment, before offset 100.
`restore` gets that copy and the complete directory of the lagging voter.
Expected: `restore` stops with `is an incomplete copy`, or has 150 events. CONTROL=1 completes the transfer."""
import json
import os
import subprocess
import time

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, run_restore, stop_members


def check_cut_source_is_reported():
    cluster = Cluster(voter_flags=create_archive_flags("1h")).start_until_ready()
    leader = cluster.find_leader()
    lagging = next(voter for voter in cluster.voters if voter is not leader)
    leader.append_events("first", 100, os.urandom(4000))
    time.sleep(2.5)  # The voters write `synced`.
    leader.append_events("second", 20, os.urandom(4000))
    stop_members([lagging])
    leader.append_events("third", 30, os.urandom(4000))
    stop_members([voter for voter in cluster.voters if voter is not lagging])
    os.mkdir("source")
    paths = sorted((path for path in leader.data_directory.iterdir() if path.is_file())) + sorted(path for path in leader.data_directory.iterdir() if path.is_dir())
    transfer_filter = "cat" if IS_CONTROL else "head -c 300000"
    subprocess.run(f"tar --sort=name -C {leader.data_directory} -c {' '.join(path.name for path in paths)} | {transfer_filter} | tar -x -C source",
                   shell=True, stderr=subprocess.DEVNULL)
    require(os.path.isdir("source/log"), "the transfer ended before the log directory")

    alone = run_restore("--source", "source", "--data-dir", "restored-alone")
    restore = run_restore("--json", "--source", "source", "--source", lagging.data_directory, "--data-dir", "restored")
    end_offset = json.loads(restore.stdout)["end_offset"] if restore.returncode == 0 else None
    expect(end_offset in (None, 150), f"restore exited with 0, end_offset {end_offset}, output {restore.stdout!r} and standard error {restore.stderr!r}; "
           f"150 events were acknowledged. Without the lagging voter it exited with {alone.returncode}")
    return f"restore exited with {restore.returncode} and end_offset {end_offset}: {restore.stderr}"


run_case(check_cut_source_is_reported)
