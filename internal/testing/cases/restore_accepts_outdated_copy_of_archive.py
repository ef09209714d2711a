#!/usr/bin/env -S python3 -B
"""Steps: the archive is copied at offset 10, and the cluster archives 50 more events. All disks are lost, except that of a voter that stopped
at offset 10. The operator restores from that directory, on a host that has the outdated copy of the archive mounted.
Expected: restore stops, or has all 60 archived events. CONTROL=1 uses the current archive."""
import json
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, run_case, run_command, run_required, stop_members


def check_archived_events_are_restored():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    cluster.voters[0].append_events("first", 10)
    cluster.wait_until_archived(10)
    stop_members(cluster.voters[4:], signal.SIGTERM)
    run_required("cp", "-a", "archive", "outdated")
    cluster.voters[0].append_events("second", 50)
    cluster.wait_until_archived(60)
    stop_members(cluster.voters[:4])
    result = run_command(QUORLOG, "restore", "--json", "--source", cluster.voters[4].data_directory,
                         "--archive", "archive" if IS_CONTROL else "outdated", "--data-dir", "restored")
    expect(result.returncode != 0 or json.loads(result.stdout)["end_offset"] == 60, f"restore exited with 0 and printed {result.stdout}, expected end_offset 60")
    return "restore omitted no archived event"


run_case(check_archived_events_are_restored)
