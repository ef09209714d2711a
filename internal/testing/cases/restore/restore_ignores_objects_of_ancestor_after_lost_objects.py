#!/usr/bin/env -S python3 -B
"""Steps: a cluster archives 10 objects, and is restored. Its successor extends the archive to 40 objects, of which numbers 16 to 32 are lost
with all disks. The operator runs `restore`, and passes the --end-offset that it prints.
Expected (docs/archive.md, Restore): the restored log has the events of the intact objects 1 to 15. CONTROL=1 leaves the first restore out."""
import json
import re
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require, run_case, run_restore, stop_members
from lib_design import list_objects


def get_object_number(path):
    return int(path.name.split("-")[0])


def check_intact_objects_are_restored():
    cluster = Cluster(voter_flags=create_archive_flags("100ms")).start_until_ready()
    end_offsets, event_count, is_restore_due = {}, 0, not IS_CONTROL
    while max(end_offsets, default=0) < 40:
        event_count += len(cluster.voters[0].append_events(f"event-{event_count}", 1))
        cluster.wait_until_archived(event_count)
        end_offsets[max(map(get_object_number, list_objects()))] = event_count
        if is_restore_due and event_count == 10:
            stop_members(cluster.members, signal.SIGTERM)
            require(not (error := cluster.restore_voters()), f"the first restore failed: {error}")
            cluster.start_until_ready()
    cluster_id = cluster.voters[0].get_status()["cluster_id"]
    stop_members(cluster.members)
    for path in list_objects():
        if 16 <= get_object_number(path) <= 32:
            path.unlink()

    flags = ["--json", "--archive", "archive", "--cluster-id", cluster_id, "--data-dir", "restored"]
    first = run_restore(*flags)
    require(match := re.search(r"--end-offset (\d+)", first.stderr), f"restore names no --end-offset: {first.stderr}")
    expect(int(match[1]) == end_offsets[15], f"the intact objects 1 to 15 end at offset {end_offsets[15]}, and restore printed: {first.stderr}")
    result = run_restore(*flags, "--end-offset", match[1])
    expect(result.returncode == 0 and json.loads(result.stdout)["end_offset"] == end_offsets[15], f"restore printed {result.stdout}{result.stderr}")
    return "the intact objects before the gap were restored"


run_case(check_intact_objects_are_restored)
