#!/usr/bin/env -S python3 -B
"""Steps: cluster A is restored as cluster B, which uploads four objects. An older object of B, or its newest, cannot be opened (EACCES). The operator restores A.
Expected: the restore of A, whose objects are all readable, succeeds, and names that object. CONTROL=1 leaves the object readable."""
from pathlib import Path

from harness import IS_CONTROL, VARIANT, Cluster, create_archive_flags, expect, require, run_case, run_restore, stop_members

VARIANTS = ("older", "newest")


def check_restore_succeeds():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    voter = cluster.voters[0]
    voter.append_events("first", 5)
    cluster.wait_until_archived(5)
    first_id = voter.get_status()["cluster_id"]
    stop_members(cluster.voters)
    require(not cluster.restore_voters(), "the first restore failed")
    cluster.start_until_ready()
    for index in range(4):
        voter.append_events(f"second-{index}", 5)
        cluster.wait_until_archived(10 + 5 * index)
    second_id = voter.get_status()["cluster_id"]
    stop_members(cluster.voters)
    if not IS_CONTROL:
        sorted(Path("archive", second_id, "objects").glob("*/*"))[1 if VARIANT == "older" else -1].chmod(0)
    result = run_restore("--archive", "archive", "--cluster-id", first_id, "--end-offset", "5", "--data-dir", "restored",
                         prefix=["setpriv", "--bounding-set=-dac_override,-dac_read_search"])
    expect(result.returncode == 0, f"restore exits {result.returncode}: {result.stderr}")
    expect(IS_CONTROL or f"{second_id}/objects/" in result.stdout, f"restore does not name the object: {result.stdout}")
    return "the restore succeeded"


run_case(check_restore_succeeds)
