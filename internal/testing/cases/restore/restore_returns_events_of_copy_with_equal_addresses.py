#!/usr/bin/env -S python3 -B
"""Steps: while the original cluster is stopped, a block-level clone of its disks runs with the same addresses and --archive, and takes 20 appends.
The original's disks are lost, and the operator restores from the archive. Such a clone equals the original after a power cut.
Expected: restore writes nothing until the operator states the end, and with the original's end it returns only the original's 10 events."""
import json
import signal

from harness import QUORLOG, Cluster, create_archive_flags, expect, require_restore, run_case, run_command, stop_members


def check_events_of_copy_are_not_restored():
    production = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    production.voters[0].append_events("production", 10)
    production.wait_until_archived(10)
    stop_members(production.members, signal.SIGTERM)
    # The same directories have the same bytes and directory IDs as a clone.
    production.start_until_ready().voters[0].append_events("clone", 20)
    production.wait_until_archived(30)
    stop_members(production.members, signal.SIGTERM)
    plan = run_command(QUORLOG, "restore", "--archive", "archive", "--data-dir", "restored", "--rehearsal", "--cluster-id", production.id)
    expect(plan.returncode == 2 and "would end at offset 30, at " in plan.stdout, f"restore exited with {plan.returncode} and printed {plan.stdout}")
    result = json.loads(require_restore("--json", "--archive", "archive", "--data-dir", "restored", "--end-offset", 10))
    expect(result["end_offset"] == 10, f"restore printed {result}, expected end_offset 10")
    return "restore showed the end, and stopped at the stated one"


run_case(check_events_of_copy_are_not_restored)
