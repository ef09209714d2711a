#!/usr/bin/env -S python3 -B
"""Steps: a voter returns behind the other voters' windows during an archive outage, and is killed once a checkpoint has replaced its segments. No file is altered.
Expected: `verify` exits 0, because a kill damages nothing. The voter is killed at up to two installations. CONTROL=1 kills it once it is ready."""
import os
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, stop_members, wait_until


def check_verify_accepts_killed_voter():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"]).start_until_ready()
    leader = cluster.find_leader()
    lagging, *others = sorted(cluster.voters, key=lambda voter: voter is leader)
    leader.append_events("early", 5, os.urandom(100_000))
    for attempt in range(1 if IS_CONTROL else 2):
        stop_members([lagging], signal.SIGTERM)
        last_offset = max(leader.append_events(f"late-{attempt}", 60, os.urandom(700_000)))
        wait_until(lambda: all(voter.get_status()["archive"]["local_start_offset"] > last_offset - 5 for voter in others), "the removal of the events")
        log_directory = lagging.data_directory / "log"
        segment_names = {path.name for path in log_directory.glob("*.seg")}
        os.rename("archive", "archive-unmounted")
        lagging.start_process()
        deadline = time.monotonic() + 20
        while not IS_CONTROL and segment_names & set(os.listdir(log_directory)):
            require(time.monotonic() < deadline, "no checkpoint was installed")
        if IS_CONTROL:
            wait_until(lagging.is_ready, "the lagging voter")
        stop_members([lagging])
        result = run_command(QUORLOG, "verify", lagging.data_directory)
        os.rename("archive-unmounted", "archive")
        lagging.start_process()
        wait_until(lagging.is_ready, "the lagging voter")
        expect(result.returncode == 0, f"verify exits {result.returncode} at attempt {attempt}, and the voter then starts normally: {result.stdout}")
    return "verify reports no damage"


run_case(check_verify_accepts_killed_voter)
