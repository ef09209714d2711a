#!/usr/bin/env -S python3 -B
"""Steps: five empty voters start with an archive that one of them cannot list (its volume is not mounted).
Expected: the others name that voter, and no warning advises starting an empty list of voters. With CONTROL=1 all voters can list the archive."""
import os
import time

from harness import IS_CONTROL, Cluster, are_ready, create_archive_flags, expect, list_warnings, require, run_case, start_members


def check_warning_names_voter():
    cluster = Cluster()
    for voter in cluster.voters:
        voter.flags = create_archive_flags()
    if not IS_CONTROL:
        cluster.voters[4].flags = ["--archive", os.path.abspath("unmounted/archive")]
    start_members(cluster.voters)
    time.sleep(12)
    require(not cluster.voters[4].get_exit_message(), cluster.voters[4].get_exit_message())
    warnings = list_warnings(cluster.voters)
    expect(not any(warning.rstrip().endswith("start") for warning in warnings), warnings)
    expect(IS_CONTROL or any(f"do not: {cluster.voters[4].name};" in warning for warning in warnings), warnings)
    return f"ready={are_ready(cluster.voters)} {warnings}"


run_case(check_warning_names_voter)
