#!/usr/bin/env -S python3 -B
"""Steps: 100 events are archived, 50 more are only acknowledged, and the voters are killed while idle. The transfer of the surviving
directory (in name order, as by rsync or `mv DIR/*`) is cut inside a record of the last segment that the archive has too.
The copy thus has a truncated segment, and neither state files nor `synced`.
Expected: `restore --source COPY --archive` stops with `the log may have continued`. CONTROL=1 completes the transfer."""
import json
import os
import subprocess
import time

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_restore, stop_members


def check_cut_source_is_reported():
    cluster = Cluster(voter_flags=create_archive_flags("5s")).start_until_ready()
    leader = cluster.find_leader()
    leader.append_events("archived", 100, os.urandom(4000))
    cluster.wait_until_archived(100)
    leader.append_events("later", 50, os.urandom(4000))
    time.sleep(1.5)
    stop_members(cluster.voters)
    require(not list(leader.data_directory.glob("log/*.seg"))[1:], "the log has several segments")
    os.mkdir("source")
    transfer_filter = "cat" if IS_CONTROL else "head -c 300000"
    subprocess.run(f"tar --sort=name -C {leader.data_directory} -c . | {transfer_filter} | tar -x -C source", shell=True, stderr=subprocess.DEVNULL)

    verification = run_command(QUORLOG, "verify", "source")
    restore = run_restore("--json", "--source", "source", "--archive", "archive", "--data-dir", "restored")
    end_offset = json.loads(restore.stdout)["end_offset"] if restore.returncode == 0 else None
    expect(end_offset in (None, 150), f"restore exited with 0, end_offset {end_offset} and standard error {restore.stderr!r}; 150 events were acknowledged. "
           f"The copy has {sorted(os.listdir('source'))}, and verify exited with {verification.returncode}")
    return f"restore exited with {restore.returncode} and end_offset {end_offset}"


run_case(check_cut_source_is_reported)
