#!/usr/bin/env -S python3 -B
"""Steps: a voter restarts on its host under a new name, without a reboot, and misses some appends. The operator runs `voters assign --name`.
Expected: the command completes, and the voter has every event."""
import signal

from harness import IS_CONTROL, Cluster, expect, run_case, stop_members


def check_rename_in_place():
    cluster = Cluster().start_until_ready()
    voter = cluster.voters[0]
    stop_members([voter], signal.SIGTERM)
    acknowledged = cluster.voters[1].append_events("missed", 3)
    renamed = cluster.create_replacement(voter, "west-1")
    renamed.ip, renamed.data_directory = voter.ip, voter.data_directory
    if not IS_CONTROL:
        renamed.runtime_directory = voter.runtime_directory
    renamed.start_process()
    expect(not (error := cluster.run_assignment(voter, renamed, "--timeout", "15s")), f"`voters assign` printed {error}")
    renamed.expect_events(acknowledged, "after the rename")
    return "the voter was renamed"


run_case(check_rename_in_place)
