#!/usr/bin/env -S python3 -B
"""Steps: a copy of all five directories runs at other addresses, by mistake with the original's --archive, which is not mounted yet. It
takes one append, and all its voters restart. The archive is then mounted, and the copy takes 19 more appends. The operator restores the original
from the archive, and passes any printed --end-offset.
Expected: the restored log ends at offset 40, where the original's does. Control: the copy's voters are not restarted."""
import json
import os
import re

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_required, stop_members


def check_restore_ends_with_original():
    production = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    production.voters[0].append_events("original", 40)
    production.wait_until_archived(40)
    stop_members(production.voters)
    run_required("cp", "-a", "production", "copy")

    copy = Cluster("copy", voter_flags=["--archive", "late-mount", "--archive-interval", "200ms"]).start_until_ready()
    copy.voters[0].append_events("copy-first", 1)
    if not IS_CONTROL:
        stop_members(copy.voters)
        copy.start_until_ready()
    os.symlink("archive", "late-mount")
    copy.voters[0].append_events("copy", 19)
    copy.wait_until_archived(60)
    stop_members(copy.members)

    command = [QUORLOG, "restore", "--json", "--archive", "archive", "--data-dir", "restored"]
    first = result = run_command(*command)
    if match := re.search(r"--end-offset (\d+)", first.stderr):
        result = run_command(*command, "--end-offset", match[1])
    require(result.returncode == 0, f"restore failed: {result.stderr}")
    end_offset = json.loads(result.stdout)["end_offset"]
    expect(end_offset == 40, f"end_offset is {end_offset}, expected 40; the first restore exited with {first.returncode} and printed {first.stderr!r}")
    return "the restored log has exactly the original's events"


run_case(check_restore_ends_with_original)
