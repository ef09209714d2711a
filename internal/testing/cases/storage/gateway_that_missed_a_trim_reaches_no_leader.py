#!/usr/bin/env -S python3 -B
"""Steps: a gateway is paused while a cluster without an archive appends 75 MB and trims them. The voters restart, and the gateway resumes.
Expected: it serves appends again, although no voter has the last batch that it knows."""
import signal

from harness import Cluster, expect, list_warnings, run_case, start_members, stop_members, wait_until
from lib_known import set_voter_count
from lib_trim import append_large_events, trim_log


def check_gateway():
    cluster = set_voter_count(Cluster(), 3)
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("first", 1)
    gateway.process.send_signal(signal.SIGSTOP)
    end_offset = max(append_large_events(cluster.voters[0], "scan", 75, 1_000_000))
    first_segments = [min((voter.data_directory / "log").glob("*.seg")) for voter in cluster.voters]
    trim_log(cluster, end_offset)
    wait_until(lambda: not any(path.exists() for path in first_segments), "the voters to remove their segments")
    stop_members(cluster.voters, signal.SIGTERM)
    start_members(cluster.voters)
    wait_until(lambda: all(voter.is_ready() for voter in cluster.voters), "the voters to be ready")
    gateway.process.send_signal(signal.SIGCONT)
    expect(gateway.try_append(30), f"the gateway serves no append after 30 s: {list_warnings([gateway])}")
    return "the gateway serves appends"


run_case(check_gateway)
