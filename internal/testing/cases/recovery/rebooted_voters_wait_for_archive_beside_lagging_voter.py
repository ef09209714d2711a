#!/usr/bin/env -S python3 -B
"""Steps: one voter is stopped until the others have removed its last batch from their local windows. The archive then becomes unreachable,
and the other four hosts reboot. All five voters start on their intact disks. LOST_OBJECTS=1 instead deletes only the objects that the
stopped voter's log ends in.
Expected (docs/guarantees.md): the cluster resumes once all five run, and appends continue while the archive is down.
The variants stop one or two voters. CONTROL=1 leaves the archive intact."""
import os
import signal
import time

from harness import IS_CONTROL, VARIANT, Cluster, create_archive_flags, expect, list_states, list_warnings, run_case, start_members, stop_members, wait_until
from lib_design import append_random_events, get_local_start_offset, list_objects

VARIANTS = ("1", "2")


def check_cluster_resumes():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    lagging_count = int(VARIANT)
    current, lagging = cluster.voters[:-lagging_count], cluster.voters[-lagging_count:]
    current[0].append_events("first", 10)
    cluster.wait_until_archived(10)
    time.sleep(1)
    stop_members(lagging, signal.SIGTERM)
    object_count = len(list_objects())
    append_random_events(current[0], "second", 60, 64 << 10)
    wait_until(lambda: min(map(get_local_start_offset, current)) > 30, "the removal of the first 30 events")
    stop_members(current, signal.SIGTERM)
    for voter in cluster.voters:
        voter.replace_runtime_directory()
    if not IS_CONTROL and os.environ.get("LOST_OBJECTS"):
        for path in list_objects()[object_count - 1:object_count + 1]:
            path.unlink()
    elif not IS_CONTROL:
        os.rename("archive", "archive.unreachable")
    start_members(cluster.voters)
    expect(current[0].try_append(30), f"no append was acknowledged within 30 s; the states are {list_states(cluster.voters)}, and the voters warn: {list_warnings(cluster.voters)}")
    return "the cluster resumed"


run_case(check_cluster_resumes)
