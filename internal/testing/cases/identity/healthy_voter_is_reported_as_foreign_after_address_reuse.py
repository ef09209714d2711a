#!/usr/bin/env -S python3 -B
"""Steps: voter-1 is replaced at a new address, and a gateway starts at its former address. The other voters keep their original --voters,
and two of them are restarted repeatedly.
Expected: no voter warns that the healthy voter-1 is not part of the cluster. CONTROL=1 gives the gateway an unused address."""
import time

from harness import IS_CONTROL, Cluster, are_ready, expect, list_states, list_warnings, poll_until, run_case, start_members, stop_members, wait_until


def check_no_false_warning():
    cluster = Cluster().start_until_ready()
    former_ip, others = cluster.voters[0].ip, cluster.voters[1:]
    moved = cluster.move_voter(cluster.voters[0])
    gateway = cluster.add_member("gateway")
    gateway.ip = gateway.ip if IS_CONTROL else former_ip
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway")

    def list_false_warnings():
        return [warning for warning in list_warnings(others) if "is not part of this cluster" in warning]
    restart_count, deadline = 0, time.monotonic() + 25
    while time.monotonic() < deadline:
        stop_members(others[:2])
        current_ip, moved.ip = moved.ip, former_ip  # --voters keeps the former address.
        start_members(others[:2])
        moved.ip, restart_count = current_ip, restart_count + 1
        wait_until(lambda: are_ready(others), "the restarted voters")
        expect(poll_until(lambda: not list_false_warnings(), 8),
               f"8 s after restart {restart_count}, the states are {list_states(cluster.voters)}, and the voters warn: {list_false_warnings()}")
    return f"no false warning after {restart_count} restarts"


run_case(check_no_false_warning)
