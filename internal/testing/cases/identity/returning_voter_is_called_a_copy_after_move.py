#!/usr/bin/env -S python3 -B
"""Steps: all voters move to other addresses and back. One is then killed, and replaced at a new address. Its old process starts again.
Expected: the old process says that it is a learner, and no status states that the logs conflict."""
from harness import Cluster, expect, list_states, list_warnings, poll_until, run_case, stop_members


def check_returning_voter_is_a_learner():
    cluster, warnings = Cluster().start_until_ready(), set()
    for ips in ([None] * 5, [voter.ip for voter in cluster.voters]):
        cluster.voters[0].append_events(f"at-{cluster.voters[0].ip}", 2)
        for voter, ip in zip(list(cluster.voters), ips):
            cluster.move_voter(voter, ip)
            warnings.update(list_warnings(cluster.voters))
    replaced = cluster.voters[0]
    stop_members([replaced])
    cluster.replace_voter(replaced)
    replaced.start_with_flags(*replaced.process.args[2:])
    expect(poll_until(lambda: "is a learner" in " ".join(list_warnings([replaced])), 15),
           f"after 15 s the old process is {list_states([replaced])}, and warns: {list_warnings([replaced])}")
    warnings.update(list_warnings([replaced, *cluster.voters]))
    conflicts = sorted(warning for warning in warnings if "committed other events" in warning or "log conflicts" in warning)
    expect(not conflicts, conflicts[:1])
    return "the old process is a learner"


run_case(check_returning_voter_is_a_learner)
