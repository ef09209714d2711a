#!/usr/bin/env -S python3 -B
"""Steps: a renewal copies only the new member-key.pem to a voter, which refuses it on SIGHUP and keeps its previous credentials. The voter is then cut off
until the others have removed the events that it lacks, and installs a checkpoint. CONTROL=1 copies both files.
Expected (docs/security.md: "If the files are invalid, it keeps the previous ones"): the voter keeps running and becomes ready."""
import os
import shutil
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, drop_packets, expect, poll_until, run_case, run_required, stop_dropping_packets, wait_until
from lib_stress import ADMIN_DIRECTORY, secure_cluster


def check_voter_keeps_running():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"])
    secure_cluster(cluster)
    for voter in cluster.voters:
        voter.flags = ["--credentials", shutil.copytree(voter.flags[-1], f"etc-{voter.name}")]
    leader = cluster.start_until_ready().find_leader()
    lagging, *others = sorted(cluster.voters, key=lambda voter: voter is leader)
    run_required(QUORLOG, "credentials", "renew")
    for name in ["member-key.pem", "member.pem"][:2 if IS_CONTROL else 1]:
        shutil.copy(f"quorlog-credentials/members/{lagging.name}/{name}", f"etc-{lagging.name}")
    lagging.process.send_signal(signal.SIGHUP)
    drop_packets(f"ip saddr {lagging.ip}", f"ip daddr {lagging.ip}")
    lines = "".join(os.urandom(50_000).hex() + "\n" for _ in range(900))
    run_required(QUORLOG, "append", "--servers", leader.address, "--credentials", ADMIN_DIRECTORY, input=lines)
    wait_until(lambda: all(voter.get_status()["archive"]["local_start_offset"] > 800 for voter in others), "the removal of 800 events")
    stop_dropping_packets()
    is_current = poll_until(lambda: lagging.process.poll() is not None or lagging.get_status().get("end_offset") == 900, 40)
    expect(is_current and lagging.process.poll() is None, f"{lagging.name} did not catch up: {lagging.get_exit_message()}")
    return f"{lagging.name} caught up"


run_case(check_voter_keeps_running)
