#!/usr/bin/env -S python3 -B
"""Steps: voter-5 stops, and the others change their leader and archive more events. A copy of all five directories runs at other addresses,
by mistake with the original's --archive. Its voter-5 is restarted once, and the copy then takes 20 appends. The operator restores the original
from the archive, and passes any printed --end-offset.
Expected: the restored log ends at offset 40, where the original's does. Control: the copy's voter-5 is not restarted."""
import json
import re
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_required, stop_members, wait_until


def check_restore_ends_with_original():
    production = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    production.voters[0].append_events("first", 10)
    production.wait_until_archived(10)
    stop_members(production.voters[4:], signal.SIGTERM)
    time.sleep(1)
    run_required(QUORLOG, "transfer-leader", "--servers", production.servers)
    production.voters[0].append_events("second", 30)
    production.wait_until_archived(40)
    stop_members(production.voters[:4])
    run_required("cp", "-a", "production", "copy")

    copy = Cluster("copy", voter_flags=create_archive_flags()).start_until_ready()
    time.sleep(6)
    if not IS_CONTROL:
        stop_members(copy.voters[4:])
        copy.voters[4].start_process()
        wait_until(copy.voters[4].is_ready, "the copy's voter-5 to be ready")
    time.sleep(6)
    copy.voters[0].append_events("copy", 20)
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
