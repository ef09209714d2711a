#!/usr/bin/env -S python3 -B
"""Steps: the voters know each other by host name. DNS starts to fail, and no address changes. The voters are killed and restarted one at a time, 6 s apart.
Expected: the cluster resumes, as the data directories record each voter's address.
Control: DNS keeps working."""
import time

from harness import IS_CONTROL, Cluster, NameServer, expect, list_states, list_warnings, poll_until, run_case, stop_members


def check_voters_rejoin():
    cluster = Cluster(domain="quorlog.test")
    name_server = NameServer(cluster)
    cluster.start_until_ready().voters[0].append_events("before", 5)
    time.sleep(2)
    name_server.is_failing = not IS_CONTROL
    ready_after_restart = {}
    for voter in cluster.voters:
        stop_members([voter])
        voter.start_process()
        ready_after_restart[voter.name] = poll_until(voter.is_ready, 6)
    expect(cluster.voters[4].try_append(15), f"all five voters run, but no append is acknowledged within 15 s; ready after each restart: {ready_after_restart}; "
                                             f"states: {list_states(cluster.voters)}; {cluster.voters[4].get_exit_message() or list_warnings(cluster.voters[4:])}")
    return f"the cluster takes appends; ready after each restart: {ready_after_restart}"


run_case(check_voters_rejoin)
