#!/usr/bin/env -S python3 -B
"""Steps: the copy of a restored directory to one voter is interrupted before its last file, `restored`. All five voters start.
Expected: the other four name that voter, all five advise copying again, and the cluster forms after that remedy."""
import shutil
import signal

from harness import Cluster, are_ready, expect, list_warnings, poll_until, require_restore, run_case, run_required, start_members, stop_members


def copy_restored_directory(voter):
    shutil.rmtree(voter.data_directory)
    voter.replace_runtime_directory()
    run_required("cp", "-a", "restored", voter.data_directory)


def has_warning(voter, *parts):
    return any(all(part in warning for part in parts) for warning in list_warnings([voter]))


def check_warning_names_remedy():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("event", 10)
    stop_members(cluster.voters, signal.SIGTERM)
    require_restore("--source", cluster.voters[0].data_directory, "--data-dir", "restored")
    for voter in cluster.voters:
        copy_restored_directory(voter)
    *intact_voters, incomplete = cluster.voters
    (incomplete.data_directory / "restored").unlink()
    start_members(cluster.voters)
    remedy = "copy the result again"
    is_advised = poll_until(lambda: has_warning(incomplete, remedy) and all(has_warning(voter, f": {incomplete.name};", remedy) for voter in intact_voters), 30)
    expect(is_advised, f"all five voters wait, with the warnings {list_warnings(cluster.voters)}")
    stop_members([incomplete], signal.SIGTERM)
    copy_restored_directory(incomplete)
    start_members([incomplete])
    expect(poll_until(lambda: are_ready(cluster.voters), 30), f"the remedy forms no cluster: {list_warnings(cluster.voters)}")
    return "the warnings name the voter and a remedy that works"


run_case(check_warning_names_remedy)
