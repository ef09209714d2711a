#!/usr/bin/env -S python3 -B
"""Steps: voter-3 is renamed as docs/operations.md describes. With CONTROL=1 it is replaced under its own name.
Expected (deploy/alerts.yml): all five voters run, so the expression of QuorlogVoterDown returns to 0."""
import re
import signal

from harness import IS_CONTROL, Cluster, are_ready, expect, poll_until, run_case, stop_members, wait_until


def check_no_voter_counts_as_down():
    cluster = Cluster().start_until_ready()
    voter = cluster.voters[2]
    stop_members([voter], signal.SIGTERM)
    cluster.replace_voter(voter, cluster.create_replacement(voter, None if IS_CONTROL else "voter-6"))
    wait_until(lambda: are_ready(cluster.voters), "all voters to be ready")

    def count_down_voters(member):
        samples = re.findall(r"^quorlog_members\{(.*)\} (\S+)", member.send_request("/metrics")[1].decode(), re.MULTILINE)
        return sum(float(value) for labels, value in samples if 'role="voter"' in labels and 'state="alive"' not in labels)

    poll_until(lambda: min(map(count_down_voters, cluster.voters)) == 0, 25)
    counts = [count_down_voters(member) for member in cluster.voters]
    expect(min(counts) == 0, f"25 s after the assignment, all voters are ready, and their counts of voters that are not alive are {counts}")
    return f"the counts of voters that are not alive are {counts}"


run_case(check_no_voter_counts_as_down)
