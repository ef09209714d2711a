#!/usr/bin/env -S python3 -B
"""Steps: the oldest events are only in the archive, which is down. A gateway is cut off from the voters. `tail --from 0 --timeout 8s` has that gateway
and a voter as its servers.
Expected: the tail fails with the archive's error, as it does without that gateway.
With CONTROL=1 the gateway is not cut off."""
import os
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, drop_packets, expect, poll_until, run_case, start_process, wait_until
from lib_known import confirm_archive_directory, set_voter_count
from lib_reads import append_until_removed, create_archiving_cluster


def check_tail_fails():
    cluster = set_voter_count(create_archiving_cluster(), 1)
    gateway, voter = cluster.add_member("gateway"), cluster.voters[0]
    cluster.start_until_ready()
    confirm_archive_directory()
    append_until_removed(cluster)
    os.rename("archive", "archive-unmounted")
    if not IS_CONTROL:
        drop_packets(f"ip saddr {gateway.ip} ip daddr {voter.ip}", f"ip saddr {voter.ip} ip daddr {gateway.ip}")
        wait_until(lambda: not gateway.is_ready(), "the gateway to lose its leader")
    tail = start_process("tail.log", QUORLOG, "tail", "--from", 0, "--timeout", "8s", "--servers", f"{gateway.address},{voter.address}")
    poll_until(lambda: tail.poll() is not None, 60)
    summary = f"the tail has exit code {tail.poll()}: {Path('tail.log').read_text()[-400:]}"
    expect(tail.poll() == 1 and "archive" in summary, summary)
    return summary


run_case(check_tail_fails)
