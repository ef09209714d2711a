#!/usr/bin/env -S python3 -B
"""Steps: one bit of a stopped voter's log/sparse-index/*.idx is flipped.
Expected: `verify`, which "checks every checksum", lists the file. CONTROL=1 flips a bit of the segment instead."""
import os
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, run_case, run_command, stop_members


def check_damage_is_listed():
    cluster = Cluster(voter_flags=[*create_archive_flags("1h"), "--local-window", "16MiB"]).start_until_ready()
    leader = cluster.find_leader()
    leader.append_events("event", 80, os.urandom(72 << 10))
    stop_members(cluster.voters, signal.SIGTERM)
    path = min(leader.data_directory.glob("log/*.seg" if IS_CONTROL else "log/sparse-index/*.idx"))
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)
    result = run_command(QUORLOG, "verify", leader.data_directory)
    expect(result.returncode == 1, f"verify exited with {result.returncode} after damage to {path.name}: {result.stdout}")
    return "verify listed the damage"


run_case(check_damage_is_listed)
