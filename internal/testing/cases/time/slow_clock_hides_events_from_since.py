#!/usr/bin/env -S python3 -B
"""Steps: two voters have been down since the other three started. The clock of one voter that does not lead is 50 s behind. After 10 s a reader notes the time T,
a producer appends, and the reader reads with since=T.
Expected: two of the three running clocks are correct, so the read returns the event.
Control: all five voters run."""
import datetime
import time

from harness import IS_CONTROL, Cluster, expect, run_case, start_members, stop_members
from lib_known import find_leader_among, read_page, set_clock_offset


def check_since_finds_event():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("before", 5)
    stop_members(cluster.voters)
    running = cluster.voters if IS_CONTROL else cluster.voters[:3]
    start_members(running)
    leader = find_leader_among(running)
    set_clock_offset(next(voter for voter in running if voter is not leader), -50)
    time.sleep(10)
    since = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    acknowledged = leader.append_events("payment", 1)
    page = read_page(leader, f"since={since}")
    expect(page == acknowledged, f"an event that was appended after {since} has the timestamp {leader.read_events('from=5')[0]['timestamp']}, and since returns {page}")
    return "since returned the event"


run_case(check_since_finds_event)
