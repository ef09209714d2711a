#!/usr/bin/env -S python3 -B
"""Steps: a cluster has three voters. An operator tries to add two, by starting them with all five names in --voters, and the cluster refuses them. Then one of
the three is stopped. The other two are a majority and commit appends.
Expected: while appends commit, `status` exits with 0 and reports a quorum.
With CONTROL=1, the two further voters are not started."""
import json
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, start_members, stop_members
from lib_known import set_voter_count

SAMPLE_COUNT = 5


def check_status_reports_quorum():
    cluster = set_voter_count(Cluster(), 3).start_until_ready()
    enlarged = Cluster("enlarged")
    enlarged.voters[:3] = cluster.voters
    start_members([] if IS_CONTROL else enlarged.voters[3:])
    time.sleep(5)
    leader = cluster.find_leader()
    stop_members([next(voter for voter in cluster.voters if voter is not leader)], signal.SIGTERM)
    faults = []
    for index in range(SAMPLE_COUNT):
        time.sleep(1)
        leader.append_events(f"before-{index}", 1)
        result = run_command(QUORLOG, "status", "--servers", cluster.servers, "--json")
        require(result.stdout, f"status exited with {result.returncode} and no output: {result.stderr}")
        leader.append_events(f"after-{index}", 1)
        if not (has_quorum := json.loads(result.stdout)["has_quorum"]) or result.returncode:
            faults.append(f"exit code {result.returncode}, has_quorum={has_quorum}, {result.stderr.strip()!r}")
    expect(not faults, f"{len(faults)} of {SAMPLE_COUNT} runs of `status`, each between two acknowledged appends, reported no quorum: {faults[:1]}")
    return f"all {SAMPLE_COUNT} runs of `status` reported a quorum"


run_case(check_status_reports_quorum)
