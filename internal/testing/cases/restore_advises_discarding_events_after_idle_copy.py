#!/usr/bin/env -S python3 -B
"""Steps: a copy of the voters' directories runs for a few seconds at other addresses, by mistake with the original's --archive. It takes no
append and uploads no object. The original cluster, which never moves, then acknowledges and archives 50 more events, and loses all disks.
The operator runs `restore`, and applies the remedy of docs/archive.md, "After a copy, pass the printed --end-offset".
Expected: the restored log has all 60 events, because the archive has only the original's history.
CONTROL=1 gives the copy its own copy of the archive."""
import json
import re
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_required, stop_members
from lib_design import list_objects


def check_original_events_are_restored():
    production = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    production.voters[0].append_events("before", 10)
    production.wait_until_archived(10)
    stop_members(production.members, signal.SIGTERM)
    run_required("cp", "-a", "production", "copy")
    run_required("cp", "-a", "archive", "copy-archive")
    objects = list_objects()
    copy = Cluster("copy", voter_flags=["--archive", "copy-archive" if IS_CONTROL else "archive"]).start_until_ready()
    time.sleep(7)
    stop_members(copy.members, signal.SIGTERM)
    require(list_objects() == objects, "the copy uploaded an object")

    production.start_until_ready()
    production.voters[0].append_events("after", 50)
    production.wait_until_archived(60)
    stop_members(production.members)
    command = [QUORLOG, "restore", "--json", "--archive", "archive", "--data-dir", "restored"]
    first = result = run_command(*command)
    if first.returncode:
        require(match := re.search(r"--end-offset (\d+)", first.stderr), f"restore names no --end-offset: {first.stderr}")
        result = run_command(*command, "--end-offset", match[1])
    require(result.returncode == 0, f"restore failed: {result.stderr}")
    end_offset = json.loads(result.stdout)["end_offset"]
    expect(end_offset == 60, f"the restored log ends at offset {end_offset}, expected 60; the first restore printed: {first.stderr}")
    return "all 60 events were restored"


run_case(check_original_events_are_restored)
