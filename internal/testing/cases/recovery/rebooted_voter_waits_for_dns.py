#!/usr/bin/env -S python3 -B
"""Steps: the voters know each other by host name. DNS starts to fail, no address changes, and one voter's host reboots.
Expected: that voter rejoins. Control: DNS keeps working."""
import time

from harness import IS_CONTROL, Cluster, NameServer, expect, list_warnings, poll_until, run_case, stop_members


def check_voter_rejoins():
    cluster = Cluster(domain="quorlog.test")
    name_server = NameServer(cluster)
    cluster.start_until_ready().voters[0].append_events("before", 5)
    time.sleep(2)
    name_server.is_failing = not IS_CONTROL
    rebooted = cluster.voters[4]
    stop_members([rebooted])
    rebooted.replace_runtime_directory()
    rebooted.start_process()
    expect(poll_until(rebooted.is_ready, 15), f"{rebooted.name} is not ready after 15 s: {rebooted.get_exit_message() or list_warnings([rebooted])}")
    return f"{rebooted.name} rejoined"


run_case(check_voter_rejoins)
