#!/usr/bin/env -S python3 -B
"""Steps: a voter returns behind the other voters' windows while the archive is down, installs a checkpoint, and keeps its old segments in retained/.
It stops. One bit of an event in a retained segment is flipped, or with CONTROL=1 in a segment of log/.
Expected (docs/cli.md: `verify` checks every checksum in the data directory): `verify` exits 1."""
import os
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, stop_members, wait_until


def check_verify_reports_damage():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"]).start_until_ready()
    leader = cluster.find_leader()
    lagging, *others = sorted(cluster.voters, key=lambda voter: voter is leader)
    payload = os.urandom(100_000)
    leader.append_events("early", 5, payload)
    wait_until(lambda: lagging.get_status().get("end_offset") == 5, f"{lagging.name} to store 5 events")
    stop_members([lagging], signal.SIGTERM)
    leader.append_events("late", 60, os.urandom(700_000))
    wait_until(lambda: all(voter.get_status()["archive"]["local_start_offset"] > 55 for voter in others), "the removal of 55 events")
    os.rename("archive", "archive-unmounted")
    lagging.start_process()
    wait_until(lagging.is_ready, f"{lagging.name} to install a checkpoint")
    stop_members([lagging], signal.SIGTERM)
    require(run_command(QUORLOG, "verify", lagging.data_directory).returncode == 0, "the directory is damaged before the flip")
    path = min(lagging.data_directory.glob("log/*.seg" if IS_CONTROL else "retained/*/log/*.seg"))
    contents = bytearray(path.read_bytes())
    contents[len(contents.rstrip(b"\0")) // 2] ^= 1
    path.write_bytes(contents)
    result = run_command(QUORLOG, "verify", lagging.data_directory)
    expect(result.returncode == 1, f"verify exits {result.returncode} after a flipped bit in {path.relative_to(lagging.data_directory)}: {result.stdout}")
    return "verify reports the damage"


run_case(check_verify_reports_damage)
