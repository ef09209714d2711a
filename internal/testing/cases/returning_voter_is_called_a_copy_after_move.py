#!/usr/bin/env -S python3 -B
"""Steps: all voters move to other addresses and back. One is then killed, and replaced at a new address. Its old process starts again.
Expected (docs/guarantees.md, When the cluster waits): the old process retires, and says that another has its name. It does not claim that
the other voters have committed other events. CONTROL=1 only reboots the voters at their addresses."""
import signal

from harness import IS_CONTROL, Cluster, allocate_ip, expect, list_states, list_warnings, poll_until, run_case, stop_members, wait_until


def check_returning_voter_retires():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("first", 3)
    original_ips = [voter.ip for voter in cluster.voters]
    for ips in (original_ips if IS_CONTROL else [allocate_ip() for _ in original_ips], original_ips):
        stop_members(cluster.voters, signal.SIGTERM)
        for voter, ip in zip(cluster.voters, ips):
            voter.ip = ip
            voter.replace_runtime_directory()
        cluster.start_until_ready().voters[0].append_events(f"at-{voter.runtime_directory.name}", 2)
    replaced = cluster.voters[0]
    stop_members([replaced])
    cluster.voters[0] = replacement = cluster.create_replacement(replaced)
    replacement.start_process()
    wait_until(replacement.is_ready, "the replacement")
    replaced.start_with_flags(*replaced.process.args[2:])
    expect(poll_until(lambda: "taken over" in " ".join(list_warnings([replaced])), 15),
           f"after 15 s the old process is {list_states([replaced])}, and warns: {list_warnings([replaced])}")
    return "the old process retired"


run_case(check_returning_voter_retires)
