#!/usr/bin/env -S python3 -B
"""Steps: voter-5 stops at offset 10, and the others archive 30 more events. A copy of all five directories then runs at other addresses,
by mistake with the original's --archive. It gets appends, and more after each of two restarts, the last with two empty voters. The operator restores the original from the archive.
Expected: the copy acknowledges nothing and writes nothing to the archive, and the restored log ends at offset 40."""
import json
import shutil
import signal
from pathlib import Path

from harness import Cluster, create_archive_flags, expect, require_restore, run_case, run_required, start_members, stop_members, wait_until


def read_archive():
    return {path: path.read_bytes() for path in Path("archive").rglob("*") if path.is_file()}


def check_restore_ends_with_original():
    production = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    production.voters[0].append_events("first", 10)
    stop_members(production.voters[4:], signal.SIGTERM)
    production.voters[0].append_events("second", 30)
    production.wait_until_archived(40)
    stop_members(production.voters[:4])
    run_required("cp", "-a", "production", "copy")
    copy, objects = Cluster("copy", voter_flags=create_archive_flags()), read_archive()
    for empty_count in (0, 0, 2):
        for voter in copy.voters[:empty_count]:
            shutil.rmtree(voter.data_directory)
        start_members(copy.voters)
        wait_until(lambda: all(voter.get_status() for voter in copy.voters), "the status of the copy's voters")
        expect(not copy.voters[0].try_append(6), "the copy acknowledged an append")
        stop_members(copy.voters, signal.SIGTERM)
    expect(read_archive() == objects, "the copy changed the archive")
    for flags in (["--data-dir", "alone"], ["--data-dir", "with-source", "--source", "production/voter-1"]):
        end_offset = json.loads(require_restore("--json", "--archive", "archive", *flags))["end_offset"]
        expect(end_offset == 40, f"with {flags}, end_offset is {end_offset}, expected 40")
    return "the copy wrote nothing, and both restores have exactly the original's events"


run_case(check_restore_ends_with_original)
