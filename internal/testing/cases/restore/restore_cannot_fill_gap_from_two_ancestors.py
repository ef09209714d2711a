#!/usr/bin/env -S python3 -B
"""Steps: cluster A is restored as B, and B as C. One directory of A and one of B are kept. C archives more events, and loses all disks.
The last object of A and the first of B are lost too. The operator passes both directories as --source, and selects C.
Expected (docs/archive.md: restore "fills damage or a removed prefix in one copy from the others"): all 60 events are restored. CONTROL=1 loses only B's object."""
import json
import shutil
import signal
from pathlib import Path

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, require_restore, run_case, run_restore, stop_members


def check_two_ancestors_fill_gap():
    cluster, cluster_ids = Cluster(voter_flags=create_archive_flags()), []
    for generation in range(3):
        for voter in cluster.voters if cluster_ids else []:
            shutil.rmtree(voter.data_directory, ignore_errors=True)
            voter.replace_runtime_directory()
            require_restore("--archive", "archive", "--cluster-id", cluster_ids[-1], "--data-dir", voter.data_directory)
        cluster.start_until_ready()
        for index in range(2 * generation, 2 * generation + 2):
            cluster.voters[0].append_events(f"events-{index}", 10)
            cluster.wait_until_archived(10 * index + 10)
        cluster_ids.append(cluster.voters[0].get_status()["cluster_id"])
        stop_members(cluster.members, signal.SIGTERM)
        cluster.voters[0].data_directory.rename(f"kept-{generation}")
    for cluster_id, index in [(cluster_ids[0], -1), (cluster_ids[1], 0)][IS_CONTROL:]:
        sorted(Path("archive", cluster_id, "objects").glob("*/*"))[index].unlink()
    result = run_restore("--json", "--source", "kept-0", "--source", "kept-1", "--archive", "archive", "--cluster-id", cluster_ids[2], "--data-dir", "restored")
    expect(result.returncode == 0 and json.loads(result.stdout)["end_offset"] == 60, f"restore exited with {result.returncode}: {result.stdout}{result.stderr}")
    return "all 60 events were restored"


run_case(check_two_ancestors_fill_gap)
