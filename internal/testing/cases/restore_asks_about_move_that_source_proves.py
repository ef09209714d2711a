#!/usr/bin/env -S python3 -B
"""Steps: all voters move at once, and take events. voter-5 stops and its directory is kept; it returns with an empty disk. A rolling restart then replaces the IP
addresses with host names. The cluster takes more events, and is restored from the archive and the kept directory, which has batches from after the move.
Expected: restore has every event. CONTROL=1 restarts with unchanged flags."""
import json
import signal

from harness import IS_CONTROL, Cluster, NameServer, allocate_ip, create_archive_flags, expect, run_case, run_restore, stop_members, wait_until


def check_restore_accepts_move():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    voters = cluster.voters
    voters[0].append_events("before-move", 10)
    cluster.wait_until_archived(10)
    stop_members(voters, signal.SIGTERM)
    for voter in voters:
        voter.ip = allocate_ip()
        voter.replace_runtime_directory()
    cluster.domain = "example.test"
    NameServer(cluster)
    cluster.domain = None
    cluster.start_until_ready().voters[0].append_events("after-move", 10)
    cluster.wait_until_archived(20)
    stop_members(voters[4:], signal.SIGTERM)
    voters[4].data_directory.rename("kept")
    voters[4].start_process()
    wait_until(voters[4].is_ready, "voter-5 to be ready")
    cluster.domain = None if IS_CONTROL else "example.test"
    for voter in voters:
        stop_members([voter], signal.SIGTERM)
        voter.start_process()
        wait_until(voter.is_ready, f"{voter.name} to be ready")
        voter.append_events(voter.name, 10)
    cluster.wait_until_archived(70)
    stop_members(voters, signal.SIGTERM)
    result = run_restore("--json", "--archive", "archive", "--source", "kept", "--data-dir", "restored")
    expect(result.returncode == 0 and json.loads(result.stdout)["end_offset"] == 70,
           f"the voters moved at offset 10, and restore exited with {result.returncode}: {result.stderr}")
    return "restore returned every event"


run_case(check_restore_accepts_move)
