#!/usr/bin/env -S python3 -B
"""Steps: cluster A is restored as cluster B, and A's directory is kept. B archives 50 events, and loses all disks. One of A's
objects is lost too, and that directory has its events. The operator passes it as --source, selects B, and follows restore's advice.
Expected (docs/archive.md: restore "fills damage or a removed prefix in one copy from the others"): all 80 events are restored.
CONTROL=1 loses no object."""
import json
import re
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, run_restore, stop_members
from lib_design import list_objects
from lib_known import restore_voters


def check_ancestor_fills_gap():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    for index in range(3):
        cluster.voters[0].append_events(f"first-{index}", 10)
        cluster.wait_until_archived(10 * index + 10)
    stop_members(cluster.members, signal.SIGTERM)
    lost_object = list_objects()[1]
    require((result := restore_voters(cluster, "--source", "old/voter-1", "--archive", "archive")).returncode == 0, f"the first restore failed: {result.stderr}")
    cluster.start_until_ready().voters[0].append_events("second", 50)
    cluster.wait_until_archived(80)
    cluster_id = cluster.voters[0].get_status()["cluster_id"]
    stop_members(cluster.members)
    if not IS_CONTROL:
        lost_object.unlink()

    flags = ["--json", "--source", "old/voter-1", "--archive", "archive", "--cluster-id", cluster_id, "--data-dir", "second"]
    first = result = run_restore(*flags)
    if first.returncode:
        require(match := re.search(r"--end-offset (\d+)", first.stderr), f"restore names no --end-offset: {first.stderr}")
        result = run_restore(*flags, "--end-offset", match[1])
    require(result.returncode == 0, f"restore failed: {result.stderr}")
    end_offset = json.loads(result.stdout)["end_offset"]
    expect(end_offset == 80, f"the restored log ends at offset {end_offset}, expected 80; the first attempt printed: {first.stderr}")
    return "all 80 events were restored"


run_case(check_ancestor_fills_gap)
