#!/usr/bin/env -S python3 -B
"""Steps: two voters are stopped until the others have removed their last batch from their local windows. Those three reboot and resume after an
attestation. The archive becomes unreachable, and all hosts reboot, so no voter can compare its log with a lagging one's. Later the archive returns.
Expected: the cluster resumes without the archive, and no voter says that another is no part of it. All voters then serve every event."""
import os
import signal

from harness import QUORLOG, Cluster, create_archive_flags, expect, list_warnings, poll_until, run_case, run_command, start_members, stop_members, wait_until
from lib_design import append_random_events, get_local_start_offset


def check_cluster_resumes():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    current, lagging = cluster.voters[:3], cluster.voters[3:]
    acknowledged = current[0].append_events("first", 10)
    cluster.wait_until_archived(10)
    # Each lagging voter needs a stored batch that shows a commit.
    acknowledged |= current[0].append_events("last", 1)
    wait_until(lambda: all(voter.get_status().get("end_offset") == 11 for voter in lagging), "the lagging voters to reach offset 11")
    stop_members(lagging, signal.SIGTERM)
    acknowledged |= append_random_events(current[0], "second", 60, 64 << 10)
    wait_until(lambda: min(map(get_local_start_offset, current)) > 30, "the removal of the first 30 events")
    stop_members(current, signal.SIGTERM)
    for voter in current:
        voter.replace_runtime_directory()
    start_members(current)

    def attest_and_check_readiness():
        run_command(QUORLOG, "recover", "--servers", cluster.servers, "--attest-not-restored")
        return all(voter.is_ready() for voter in current)
    wait_until(attest_and_check_readiness, "the three voters to resume with new incarnations")
    stop_members(current, signal.SIGTERM)
    for voter in cluster.voters:
        voter.replace_runtime_directory()
    os.rename("archive", "archive.unreachable")
    start_members(cluster.voters)
    expect(current[0].try_append(30), f"no append is acknowledged without the archive; the voters warn: {list_warnings(cluster.voters)}")
    expect("is not part of this cluster" not in str(list_warnings(cluster.voters)), f"the voters warn: {list_warnings(cluster.voters)}")
    os.rename("archive.unreachable", "archive")
    for voter in cluster.voters:
        expect(poll_until(voter.is_ready, 30), f"{voter.name} is not ready: {list_warnings([voter])}")
        stored = {}
        while page := voter.read_events(f"from={len(stored)}&limit=1000"):
            stored |= {event["offset"]: event["request_id"] for event in page}
        expect(acknowledged.items() <= stored.items(), f"{voter.name} serves {len(stored)} events, and lacks acknowledged ones")
    return "the cluster resumed without the archive"


run_case(check_cluster_resumes)
