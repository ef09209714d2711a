#!/usr/bin/env -S python3 -B
"""Steps: `voters assign` runs for all five slots at once, so one command always names the leader.
Expected: all commands complete with a few elections, and no acknowledged event is lost."""
import random
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, run_case, run_command, start_members

MAX_ELECTION_COUNT = 10


def check_parallel_assignments():
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("before", 3)
    cluster.voters[0].append_events("large", 100, random.randbytes(200_000))
    replacements = [cluster.create_replacement(voter) for voter in cluster.voters]
    start_members(replacements)
    servers, first_term = ",".join(voter.address for voter in cluster.voters + replacements), cluster.find_leader().get_status()["term"]

    def run_assignment(voter):
        result = run_command(QUORLOG, "voters", "assign", voter.name, "--address", voter.address, "--servers", servers, "--timeout", "30s", timeout_seconds=120)
        return get_last_line(result.stderr) if result.returncode else ""
    with ThreadPoolExecutor(1 if IS_CONTROL else 5) as pool:
        errors = list(filter(None, pool.map(run_assignment, replacements)))
    election_count = max(voter.get_status().get("term", 0) for voter in cluster.voters + replacements) - first_term
    expect(not errors and election_count <= MAX_ELECTION_COUNT, f"after {election_count} elections, {len(errors)} commands failed: {errors}")
    replacements[0].expect_events(acknowledged, "after the assignments")
    return f"five assignments took {election_count} elections"


run_case(check_parallel_assignments)
