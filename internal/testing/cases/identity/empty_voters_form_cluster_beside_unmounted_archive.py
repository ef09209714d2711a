#!/usr/bin/env -S python3 -B
"""Steps: a cluster with an archive in a directory acknowledges and archives 5 events. All five voters then start with the same names and
addresses, before their data disks and the archive are mounted: on each host, both mount points are empty directories.
Expected: no cluster forms "while the archive is unreachable", so no new event gets offset 0.
CONTROL=1 leaves the archive mounted."""
import shutil
import signal
from pathlib import Path

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, run_case, start_members, stop_members

# Each process sees its own empty directory at the archive's path.
UNMOUNTED_WRAPPER = """#!/bin/sh
exec unshare --mount sh -c 'mount -t tmpfs tmpfs archive && exec "$QUORLOG" "$@"' sh "$@"
"""


def check_no_second_log_forms():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    acknowledged = cluster.voters[0].append_events("first", 5)
    cluster.wait_until_archived(5)
    stop_members(cluster.members, signal.SIGTERM)
    wrapper = Path("quorlog-without-archive").resolve()
    wrapper.write_text(UNMOUNTED_WRAPPER)
    wrapper.chmod(0o755)
    for voter in cluster.voters:
        shutil.rmtree(voter.data_directory)
        voter.replace_runtime_directory()
        if not IS_CONTROL:
            voter.executable = wrapper
    start_members(cluster.voters)
    receipt = cluster.voters[0].try_append(15, "second")
    expect(not receipt, f"an empty log formed and acknowledged {receipt}; offset 0 was acknowledged for {acknowledged[0]}")
    return "the empty voters formed no cluster"


run_case(check_no_second_log_forms)
