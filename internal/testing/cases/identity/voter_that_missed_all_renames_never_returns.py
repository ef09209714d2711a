#!/usr/bin/env -S python3 -B
"""Steps: one voter is down while the other four are replaced by voters with new names. It then starts with the new --voters.
Expected: it becomes ready, and so does a gateway that was paused meanwhile."""
import signal

from harness import IS_CONTROL, Cluster, are_ready, expect, list_warnings, poll_until, run_case, signal_members, stop_members


def check_voter_returns():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    acknowledged = cluster.start_until_ready().voters[0].append_events("before", 3)
    stop_members([absent := cluster.voters[4]], signal.SIGTERM)
    signal_members([gateway], signal.SIGSTOP)
    for number, voter in enumerate(cluster.voters[:4], 1):
        cluster.replace_voter(voter, cluster.create_replacement(voter, None if IS_CONTROL else f"west-{number}"))
        stop_members([voter])
    absent.start_process()
    signal_members([gateway], signal.SIGCONT)
    expect(poll_until(lambda: are_ready([absent, gateway]), 20),
           f"the voter has {absent.get_exit_message() or list_warnings([absent])}, and the gateway {list_warnings([gateway])}")
    absent.expect_events(acknowledged, "after the renames")
    return "the voter found its renamed peers"


run_case(check_voter_returns)
