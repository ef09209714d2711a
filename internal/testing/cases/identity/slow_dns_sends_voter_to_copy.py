#!/usr/bin/env -S python3 -B
"""Steps: voters advertise host names. While voter-1 is stopped, the four others move to new IP addresses, and DNS is updated. Copies of their directories
run at the former addresses, with their own hosts file. Production is stopped for maintenance, and voter-1 starts first, without a reboot.
DNS answers correctly after 5 s, because the first name server is down.
Expected: voter-1 joins production, and each append that it acknowledges is in production's log. CONTROL=1 has no dead name server."""
import signal
from pathlib import Path

from harness import IS_CONTROL, drop_packets, run_case, stop_members
from lib_moved_voters import MovingCluster


def check_start_with_slow_dns():
    cluster = MovingCluster()
    stop_members([cluster.absent_voter], signal.SIGTERM)
    cluster.move_and_copy_others()
    if not IS_CONTROL:
        drop_packets("ip daddr 127.0.9.9 udp dport 53")
        Path("resolv.conf").write_text("nameserver 127.0.9.9\n" + Path("resolv.conf").read_text())
    cluster.absent_voter.start_process()
    return cluster.check_voter_joins_production()


run_case(check_start_with_slow_dns)
