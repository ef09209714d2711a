#!/usr/bin/env -S python3 -B
"""Steps: the archive is copied at offset 10, and the cluster archives 50 more events. All disks are lost, except that of a voter that stopped
at offset 10. The operator restores from that directory, on a host that has the outdated copy of the archive mounted.
An old copy equals the archive of a cluster that was destroyed then, so no program can tell them apart.
Expected: restore writes nothing until the operator states the end, shows that end's age, and fails with the --min-end-offset that monitoring saw."""
import json
import os
import re
import signal

from harness import QUORLOG, Cluster, create_archive_flags, expect, require_restore, run_case, run_command, run_required, run_restore, stop_members


def check_archived_events_are_restored():
    cluster = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    cluster.voters[0].append_events("first", 10)
    cluster.wait_until_archived(10)
    stop_members(cluster.voters[4:], signal.SIGTERM)
    run_required("cp", "-a", "archive", "outdated")
    cluster.voters[0].append_events("second", 50)
    cluster.wait_until_archived(60)
    stop_members(cluster.voters[:4])
    flags = ["--source", cluster.voters[4].data_directory, "--data-dir", "restored", "--rehearsal"]
    plan = run_command(QUORLOG, "restore", *flags, "--archive", "outdated")
    expect(plan.returncode == 2 and not os.path.exists("restored") and re.search(r"would end at offset 10, at \S+ \((now|.* ago)\)", plan.stdout),
           f"restore exited with {plan.returncode} and printed {plan.stdout}")
    result = run_restore(*flags, "--archive", "outdated", "--min-end-offset", 60, "--accept-loss")
    expect(result.returncode == 1 and "--min-end-offset is 60" in result.stderr, f"with --min-end-offset, restore exited with {result.returncode}: {result.stderr}")
    expect(json.loads(require_restore(*flags, "--archive", "archive", "--min-end-offset", 60, "--json"))["end_offset"] == 60, "the current archive lacks events")
    return "restore showed the outdated end, and refused it with --min-end-offset"


run_case(check_archived_events_are_restored)
