#!/usr/bin/env -S python3 -B
"""Steps: a failover with --supersede builds a new cluster. A second site then starts on the same output of `restore`, and the old voters are forked with --supersede.
Then the operator repeats the failover, as after finding a better source: while the first successor runs, and when it is stopped. That successor returns.
Expected: of the clusters that supersede one parent, only the last acknowledges appends. CONTROL=1 makes the later ones rehearsals."""
import json

from harness import IS_CONTROL, Cluster, create_archive_flags, expect, poll_until, require_restore, run_case, run_restore, start_members, stop_members
from lib_known import copy_directory, set_voter_count


def start_site(name, directory, *flags):
    cluster = set_voter_count(Cluster(name, [*create_archive_flags(), *flags]), 1)
    copy_directory(directory, cluster.voters[0].data_directory)
    start_members(cluster.voters)
    return cluster


def check_only_last_successor_acknowledges():
    parent = set_voter_count(Cluster(voter_flags=create_archive_flags()), 1).start_until_ready()
    parent.voters[0].append_events("payment", 5)
    parent.wait_until_archived(5)
    stop_members(parent.voters)
    require_restore("--archive", "archive", "--supersede", "--data-dir", "first-output")
    first = start_site("first", "first-output")
    first.voters[0].append_events("first", 5)
    first.wait_until_archived(10)
    flags = ["--archive", "archive", "--cluster-id", parent.id, "--accept-loss", *["--supersede"] * (not IS_CONTROL)]
    faults = []
    if not IS_CONTROL:
        twin, fork = start_site("twin", "first-output"), start_site("fork", parent.voters[0].data_directory)
        for cluster, error in ((twin, twin.creation_error), (fork, fork.run_formation("fork", "--supersede", "--timeout", "30s"))):
            faults += [f"the {cluster.name} started beside the first successor"] * (first.id not in error)
            stop_members(cluster.voters)
        result = run_restore(*flags, "--data-dir", "early-output")
        faults += [f"beside the running successor, restore exited with {result.returncode}"] * (f"{first.id} refuse appends" not in result.stderr)
    stop_members(first.voters)
    require_restore(*flags, "--data-dir", "second-output")
    second = start_site("second", "second-output")
    second.voters[0].append_events("second", 5)
    second.wait_until_archived(10)
    start_members(first.voters)

    def send_append():
        status_code, body = first.voters[0].send_request("/v1/events", b"late", {"Idempotency-Key": "late"})
        return "acknowledged" if status_code in (200, 201) else status_code == 503 and json.loads(body)["code"] == "superseded" and "superseded"

    answer = poll_until(send_append, 30)
    faults += [f"the first successor's answer to an append is {answer}"] * (answer != ("acknowledged" if IS_CONTROL else "superseded"))
    expect(not faults, faults)
    stop_members(second.voters)
    expect(second.start_until_ready().voters[0].try_append(10), "the last successor acknowledges nothing")
    return "only the last successor acknowledges appends"


run_case(check_only_last_successor_acknowledges)
