#!/usr/bin/env -S python3 -B
"""Steps: all five voters are replaced under new names, or the replacement of voter-2 gets the former name of voter-1. A renamed voter
restarts without the checkpoint of the replicated state, as after an early crash or while it installs another voter's checkpoint.
Expected: it recovers."""
from harness import IS_CONTROL, Cluster, expect, poll_until, run_case, stop_members


def check_renames(cluster_name, names):
    cluster = Cluster(cluster_name).start_until_ready()
    acknowledged = cluster.voters[0].append_events("before", 3)
    for voter, name in zip(list(cluster.voters), names):
        cluster.replace_voter(voter, cluster.create_replacement(voter, None if IS_CONTROL else name))
        stop_members([voter])
    stop_members([renamed := cluster.voters[1]])
    (renamed.data_directory / "logstate").unlink(missing_ok=True)
    renamed.start_process()
    poll_until(lambda: renamed.is_ready() or not renamed.is_running(), 20)
    expect(renamed.is_ready(), f"with the names {names}, the voter is not ready: {renamed.get_exit_message()}")
    renamed.expect_events(acknowledged, "after the restart")
    stop_members(cluster.voters)


def check_renamed_voters_recover():
    check_renames("moved", [f"west-{number}" for number in range(1, 6)])
    check_renames("reused", ["west-1", "voter-1"])
    return "each renamed voter recovered"


run_case(check_renamed_voters_recover)
