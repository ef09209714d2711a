#!/usr/bin/env -S python3 -B
"""Steps: as in slow_dns_sends_voter_to_copy, but DNS answers SERVFAIL when voter-1 starts, so it dials the stored IP addresses, which now belong to the clone.
Expected: voter-1 acknowledges nothing there, and joins production once DNS works. CONTROL=1 has working DNS."""
import signal

from harness import IS_CONTROL, run_case, stop_members
from lib_moved_voters import MovingCluster


def check_start_with_outdated_addresses():
    cluster = MovingCluster()
    stop_members([cluster.absent_voter], signal.SIGTERM)
    cluster.move_and_copy_others()
    cluster.name_server.is_failing = not IS_CONTROL
    cluster.absent_voter.start_process()
    return cluster.check_voter_joins_production()


run_case(check_start_with_outdated_addresses)
