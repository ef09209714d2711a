#!/usr/bin/env -S python3 -B
"""Steps: a block-level clone of the cluster runs at the same addresses, with its own copy of the archive, and takes
appends. One production voter is then started by mistake on the copy's directory. The other voters refuse it, and the operator puts its own
directory back, which is the documented remedy. Later all production disks are lost, and the operator restores from the production archive.
Expected: the mistake changes no answer, so the restored log has production's events and none of the copy's.
CONTROL=1 restarts the voter on its own directory."""
import signal
import time

from harness import (IS_CONTROL, Cluster, are_ready, create_archive_flags, expect, require, run_case, run_required, stop_members,
                     wait_until)
from lib_clone import run_drill


def check_archive_keeps_one_history():
    production = Cluster(voter_flags=create_archive_flags()).start_until_ready()
    acknowledged = production.voters[0].append_events("production", 10)
    production.wait_until_archived(10)
    run_required("cp", "-a", "archive", "copy-archive")
    copy = run_drill(production, voter_flags=["--archive", "copy-archive", "--archive-interval", "200ms"])

    production.start_until_ready()
    mistaken = production.voters[0]
    own_directory = mistaken.data_directory
    stop_members([mistaken], signal.SIGTERM)
    if not IS_CONTROL:
        mistaken.data_directory = copy.voters[0].data_directory
    mistaken.start_process()
    time.sleep(5)
    require(IS_CONTROL or not mistaken.is_ready(), "the voter with the copy's directory was not refused")
    stop_members([mistaken], signal.SIGTERM)
    mistaken.data_directory = own_directory
    mistaken.start_process()
    wait_until(lambda: are_ready(production.voters), "all production voters to be ready")
    require(mistaken.read_request_ids() == acknowledged, "production's log changed")

    stop_members(production.members, signal.SIGTERM)
    error = production.restore_voters()
    expect(not error, f"restore from the production archive failed: {error}")
    production.start_until_ready()
    stored = mistaken.read_request_ids()
    foreign = {offset: request_id for offset, request_id in stored.items() if offset not in acknowledged}
    expect(stored == acknowledged, f"restore exited with 0, and the production log has {len(foreign)} events of the copy: {list(foreign.items())[:2]}")
    return "the restored log has only production's events"


run_case(check_archive_keeps_one_history)
