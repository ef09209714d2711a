#!/usr/bin/env -S python3 -B
"""Steps: the archive has lost its 20 oldest objects, as to an expiry rule. An outdated voter's directory has all their events, and the intact
objects have all later ones. The operator restores from that directory and the archive.
Expected: restore "keeps every event that any copy has, filling damage or a removed prefix in one copy from the others".
CONTROL=1 deletes only the 10 oldest objects."""
import json
import signal

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, run_case, run_restore, stop_members, wait_until
from lib_design import list_objects


def append_objects(cluster, server, prefix, object_count):
    """Append object_count events, each in its own object."""
    for index in range(object_count):
        offset, = server.append_events(f"{prefix}-{index}", 1)
        cluster.wait_until_archived(offset + 1)


def check_restore_uses_intact_objects():
    cluster = Cluster(voter_flags=create_archive_flags("100ms")).start_until_ready()
    leader = cluster.find_leader()
    outdated = next(voter for voter in reversed(cluster.voters) if voter is not leader)
    append_objects(cluster, leader, "first", 25)
    wait_until(lambda: outdated.get_status()["end_offset"] == 25, f"{outdated.name} to reach offset 25")
    stop_members([outdated], signal.SIGTERM)
    append_objects(cluster, leader, "second", 25)
    stop_members([voter for voter in cluster.voters if voter is not outdated], signal.SIGTERM)
    for object_path in list_objects()[:10 if IS_CONTROL else 20]:
        object_path.unlink()

    restore = run_restore("--json", "--source", outdated.data_directory, "--archive", "archive", "--data-dir", "restored")
    expect(restore.returncode == 0 and json.loads(restore.stdout)["end_offset"] == 50,
           f"the copies together have all 50 events, and restore exited with {restore.returncode}: {restore.stdout} {restore.stderr}")
    return "restore kept all 50 events"


run_case(check_restore_uses_intact_objects)
