#!/usr/bin/env -S python3 -B
"""Steps: as in slow_dns_sends_voter_to_copy, but voter-1 is paused instead of stopped, and DNS answers SERVFAIL when it resumes.
Expected: voter-1 acknowledges no append into the copy. CONTROL=1 has working DNS."""
import signal

from harness import IS_CONTROL, run_case
from lib_moved_voters import MovingCluster


def check_resumption_without_dns():
    cluster = MovingCluster()
    cluster.absent_voter.process.send_signal(signal.SIGSTOP)
    cluster.move_and_copy_others()
    cluster.name_server.is_failing = not IS_CONTROL
    cluster.absent_voter.process.send_signal(signal.SIGCONT)
    return cluster.check_voter_joins_production()


run_case(check_resumption_without_dns)
