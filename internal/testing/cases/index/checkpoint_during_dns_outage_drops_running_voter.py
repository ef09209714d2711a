#!/usr/bin/env -S python3 -B
"""Steps: the voters have host names. One is cut off until the others have removed the events that it lacks, and then rejoins by a
checkpoint (the archive is unmounted meanwhile, so that it cannot replay). DNS answers SERVFAIL from before it rejoins.
Expected: the voter, whose process neither restarted nor moved, keeps the addresses that it knew and becomes ready.
The control leaves DNS working. With LISTEN_ON_NAME=1, --listen has the host name too."""
import os
import time

from harness import IS_CONTROL, Cluster, NameServer, create_archive_flags, drop_packets, expect, poll_until, run_case, stop_dropping_packets, wait_until
from lib_reports import append_all, get_local_start_offset

# These events are twice the 16 MiB that a leader can resend from memory.
EVENT_COUNT = 3000


def check_voter_rejoins():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "1MiB", "--tail-size", "1MiB"], domain="quorlog.test")
    name_server = NameServer(cluster)
    for voter in cluster.voters:
        voter.flags = ["--listen", voter.address] if os.environ.get("LISTEN_ON_NAME") else []
    cluster.start_until_ready()
    leader = cluster.find_leader()
    append_all(leader, 100)
    voter, *others = sorted(cluster.voters, key=lambda voter: voter is leader)
    drop_packets(f"ip saddr {voter.ip} ip daddr != 127.0.0.1", f"ip daddr {voter.ip} ip saddr != 127.0.0.1")
    append_all(leader, EVENT_COUNT - 100, size=12000, batch_size=40)
    start_offset = 0
    while start_offset <= EVENT_COUNT - 600:  # A slow disk removes few segments a second, so the timeout applies to each step.
        start_offset = wait_until(lambda: (offset := min(map(get_local_start_offset, others))) > start_offset and offset,
                                  f"the other voters to remove the events from offset {start_offset}")
    os.rename("archive", "archive.unmounted")
    name_server.is_failing = not IS_CONTROL
    stop_dropping_packets()
    wait_until(lambda: "copying a checkpoint" in voter.log_path.read_text(), "the voter to copy a checkpoint")
    time.sleep(3)
    is_ready = poll_until(lambda: voter.is_ready() and voter.get_status().get("end_offset") == EVENT_COUNT, 30)
    status = voter.get_status()
    expect(is_ready, f"33 s after its checkpoint, the voter is {status.get('state')} "
                     f"with ready={status.get('ready')}, end_offset={status.get('end_offset')} of {EVENT_COUNT} and warnings={status.get('warnings')} {voter.get_exit_message()}")
    return "the voter rejoined by a checkpoint"


run_case(check_voter_rejoins)
