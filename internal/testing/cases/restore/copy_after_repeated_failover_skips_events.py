#!/usr/bin/env -S python3 -B
"""Steps: a failover restores 2 of 8 events from an outdated archive, and its cluster acknowledges ten events. The operator finds the old voters' directories, and
follows "Repeating a failover" in docs/failover.md, with the copy from the lower COMMON_OFFSET of the two restores.
Expected: each event of the first attempt is copied, or listed as omitted."""
import json
import os
import shutil
import signal
from pathlib import Path

from harness import QUORLOG, Cluster, are_ready, create_archive_flags, expect, require, require_restore, run_case, run_command, start_members, stop_members, wait_until
from lib_known import copy_directory, set_voter_count
from lib_lost_events import fail_over, read_log, run_cli, start_old_cluster


def check_first_attempt_is_copied():
    old_cluster = start_old_cluster()
    old_cluster.voters[0].append_events("archived", 2)
    old_cluster.wait_until_archived(2)
    stop_members(old_cluster.voters, signal.SIGTERM)
    shutil.copytree("archive", "outdated-archive")
    old_cluster.start_until_ready().voters[0].append_events("lost", 6)
    stop_members(old_cluster.voters, signal.SIGTERM)
    shutil.rmtree("archive")
    os.rename("outdated-archive", "archive")
    first_cluster = fail_over(old_cluster)
    acknowledged_ids = first_cluster.voters[0].append_events("first", 10).values()
    stop_members(first_cluster.voters, signal.SIGTERM)

    require_restore("--archive", "archive", "--source", old_cluster.voters[0].data_directory, "--cluster-id", old_cluster.get_id(), "--supersede", "--accept-loss", "--data-dir", "second")
    second_cluster = set_voter_count(Cluster("repetition", create_archive_flags()), 3)
    for voter in second_cluster.voters:
        copy_directory("second", voter.data_directory)
    second_cluster.start_until_ready()
    require(len(read_log(second_cluster)) == 8, "the second restore does not end at offset 8")
    start_members(first_cluster.voters)
    wait_until(lambda: are_ready(first_cluster.voters), "the voters of the first attempt to be ready")
    Path("lost.jsonl").write_text(run_cli(first_cluster, "read", "--format", "jsonl", "--from", 2, "--cluster-id", first_cluster.get_id()))
    result = run_command(QUORLOG, "append", "--input-format", "jsonl", "--file", "lost.jsonl", "--cluster-id", second_cluster.get_id(), "--servers", second_cluster.servers)
    stored_ids = [event["request_id"] for event in read_log(second_cluster)]
    missing_ids = [name for name in acknowledged_ids if name not in stored_ids and json.dumps(name) not in result.stderr]
    expect(not missing_ids, f"the import exited with {result.returncode}, and {missing_ids} are neither stored nor listed")
    return "every event of the first attempt is stored"


run_case(check_first_attempt_is_copied)
