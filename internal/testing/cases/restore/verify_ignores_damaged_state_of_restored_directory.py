#!/usr/bin/env -S python3 -B
"""Steps: `restore --archive` builds a directory, and one bit of its `logstate` changes before it is copied to the five voters.
The operator runs `verify` on it, and starts the voters.
Expected (docs/cli.md "verify", C32, C31): `verify` reports the damage, and the voters rebuild the state from the archive, which is intact, and serve.
CONTROL=1 changes no bit."""
import shutil
import signal
from pathlib import Path

from harness import (IS_CONTROL, QUORLOG, Cluster, are_ready, create_archive_flags, expect, list_states, list_warnings, poll_until,
                     require_restore, run_case, run_command, start_members, stop_members)


def check_damaged_state_is_reported_or_rebuilt():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    acknowledged = cluster.find_leader().append_events("event", 20)
    stop_members(cluster.voters, signal.SIGTERM)
    require_restore("--archive", "archive", "--data-dir", "restored")
    if not IS_CONTROL:
        contents = bytearray(Path("restored/logstate").read_bytes())
        contents[len(contents) // 2] ^= 1
        Path("restored/logstate").write_bytes(contents)
    exit_code = run_command(QUORLOG, "verify", "restored").returncode
    expect(exit_code == (0 if IS_CONTROL else 1), f"verify exited with {exit_code}")

    for voter in cluster.voters:
        shutil.rmtree(voter.data_directory)
        shutil.copytree("restored", voter.data_directory)
        voter.replace_runtime_directory()
    start_members(cluster.voters)
    expect(poll_until(lambda: are_ready(cluster.voters) and cluster.voters[0].read_events(), 40),
           f"the voters serve no read after 40 s; their states are {list_states(cluster.voters)}, "
           f"and they warn: {list_warnings(cluster.voters)}")
    cluster.voters[0].expect_events(acknowledged, "after the restore")
    return "the restored cluster serves"


run_case(check_damaged_state_is_reported_or_rebuilt)
