#!/usr/bin/env -S python3 -B
"""Steps: four clones and an empty voter start with --await-fork. After the fork, the empty one must install a checkpoint.
Expected: it becomes ready."""
import random
import signal

from harness import (IS_CONTROL, Cluster, clone_directory, create_archive_flags, expect, list_warnings, poll_until, require, run_case, start_members,
                     stop_members, wait_until)


def check_empty_voter_joins_fork():
    flags = [*create_archive_flags(), "--local-window", "4MiB"]
    production, staging = Cluster(voter_flags=flags).start_until_ready(), Cluster("staging", flags)
    production.voters[0].append_events("first", 1)
    first_segments = [min((voter.data_directory / "log").glob("0*")) for voter in production.voters]
    for index in range(100):
        production.voters[0].append_events(f"large-{index}", 1, random.randbytes(200_000))
    wait_until(lambda: not any(path.exists() for path in first_segments), "the voters to remove their first segments")
    stop_members(production.voters, signal.SIGTERM)
    for original, clone in zip(production.voters, staging.voters[:4]):
        clone_directory(original.data_directory, clone.data_directory)
    for voter in staging.voters[:4 if IS_CONTROL else 5]:
        voter.flags = ["--await-fork"]
    start_members(staging.voters)
    require(not (error := staging.run_formation("fork", "--rehearsal")), error)
    empty = staging.voters[4]
    expect(poll_until(empty.is_ready, 15), f"the empty voter is not ready: {list_warnings([empty])}")
    return "the empty voter joined the fork"


run_case(check_empty_voter_joins_fork)
