#!/usr/bin/env -S python3 -B
"""Steps: two voters are stopped until the others have removed their last batch from their local windows. Those three reboot and resume after an
attestation, so their directories are what a copy of the cluster would have. The archive becomes unreachable, and all hosts reboot. Later the archive returns.
Expected: every voter says that it waits for an archived batch. None says that another is no part of the cluster, or asks to start a running voter.
The cluster resumes with the archive."""
import os
import signal

from harness import QUORLOG, Cluster, create_archive_flags, expect, list_warnings, poll_until, run_case, run_command, start_members, stop_members, wait_until
from lib_design import append_random_events, get_local_start_offset


def has_true_warnings(voter):
    text = " ".join(voter.get_status().get("warnings") or [])
    return "cannot read the archived batch" in text and "is not part of this cluster" not in text and "start voter-" not in text


def check_status_names_the_archive():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB"]).start_until_ready()
    current, lagging = cluster.voters[:3], cluster.voters[3:]
    current[0].append_events("first", 10)
    cluster.wait_until_archived(10)
    # Each lagging voter needs a stored batch that shows a commit.
    current[0].append_events("last", 1)
    wait_until(lambda: all(voter.get_status().get("end_offset") == 11 for voter in lagging), "the lagging voters to reach offset 11")
    stop_members(lagging, signal.SIGTERM)
    append_random_events(current[0], "second", 60, 64 << 10)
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
    expect(poll_until(lambda: all(map(has_true_warnings, cluster.voters)), 30), f"the voters warn: {list_warnings(cluster.voters)}")
    expect(not current[0].try_append(3), "the voters resumed although nothing shows that they have one history")
    os.rename("archive.unreachable", "archive")
    expect(current[0].try_append(30), f"no append was acknowledged after the archive returned; the voters warn: {list_warnings(cluster.voters)}")
    return "the status named the archive, and the cluster resumed with it"


run_case(check_status_names_the_archive)
