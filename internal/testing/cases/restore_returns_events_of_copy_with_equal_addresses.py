#!/usr/bin/env -S python3 -B
"""Steps: while the original cluster is stopped, a copy of its directories runs with the same addresses and --archive, and takes 20 appends.
The original's disks are lost, and the operator restores from the archive.
Expected: restore stops, or returns only the original's 10 events. CONTROL=1 gives the copy other addresses."""
import json
import signal

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, run_case, run_command, run_required, stop_members


def check_events_of_copy_are_not_restored():
    production = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    production.voters[0].append_events("production", 10)
    production.wait_until_archived(10)
    stop_members(production.members, signal.SIGTERM)
    run_required("cp", "-a", "production", "copy")
    copy = Cluster("copy", voter_flags=create_archive_flags())
    for voter, original in [] if IS_CONTROL else zip(copy.voters, production.voters):
        voter.ip = original.ip
    copy.start_until_ready().voters[0].append_events("copy", 20)
    copy.wait_until_archived(30)
    stop_members(copy.members, signal.SIGTERM)
    result = run_command(QUORLOG, "restore", "--json", "--archive", "archive", "--data-dir", "restored")
    expect(result.returncode != 0 or json.loads(result.stdout)["end_offset"] == 10, f"restore exited with 0 and printed {result.stdout}, expected end_offset 10")
    return "restore returned no event of the copy"


run_case(check_events_of_copy_are_not_restored)
