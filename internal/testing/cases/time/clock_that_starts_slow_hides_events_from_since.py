#!/usr/bin/env -S python3 -B
"""Steps: three of five voters start, one of them with a clock that is already 50 s behind. After 3 s a reader notes the time T, a producer appends,
and the reader reads with since=T.
Expected: two of the three running clocks are correct, so the read returns the event, also for the command of v0.3.0. Its timestamp is too low, and the status warns.
Control: all five voters run."""
import datetime
import time

from harness import IS_CONTROL, Cluster, expect, list_warnings, run_case, run_required, start_members, stop_members, wait_until
from lib_known import find_leader_among, read_page, set_clock_offset

PREVIOUS_RELEASE = "781a785"


def check_since_finds_event():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("before", 5)
    stop_members(cluster.voters)
    slow, *others = running = cluster.voters if IS_CONTROL else cluster.voters[:3]
    start_members([slow])
    wait_until(slow.get_status, f"{slow.name} to answer")
    set_clock_offset(slow, -50)
    start_members(others)
    leader = find_leader_among(running)
    time.sleep(3)
    since = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    acknowledged = leader.append_events("payment", 1)
    page = read_page(others[0], f"since={since}")
    expect(page == acknowledged, f"an event that was appended after {since} has the timestamp {leader.read_events('from=5')[0]['timestamp']}, and since returns {page}")
    for command in ["read"], ["tail", "--limit", 1]:
        output = run_required(f"bin/quorlog-{PREVIOUS_RELEASE}", *command, "--servers", leader.address, "--since", since)
        expect(output == "payment-0\n", f"{command[0]} --since of v0.3.0 printed {output!r}")
    expect("the clock of" in str(list_warnings(running)), f"the warnings are {list_warnings(running)}")
    return "since returned the event"


run_case(check_since_finds_event, revisions=[PREVIOUS_RELEASE])
