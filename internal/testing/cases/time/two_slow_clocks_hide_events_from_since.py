#!/usr/bin/env -S python3 -B
"""Steps: three of five voters start, two of them with clocks that are already 50 s behind. A reader notes the time T, a producer appends,
and the reader asks for since=T as a page, by key, through a gateway and as a tail.
Expected: each returns the event, and none returns an event from before the restart.
Control: all five voters run."""
import contextlib
import datetime
import time

from harness import IS_CONTROL, expect, run_case, start_members, stop_members, wait_until
from lib_kafka import create_cluster
from lib_known import find_leader_among, read_page, set_clock_offset


def read_first_tail_id(server, query):
    with contextlib.closing(server.create_connection(5)) as connection, contextlib.suppress(TimeoutError):
        connection.request("GET", f"/v1/tail?{query}")
        return next(line.decode().strip() for line in connection.getresponse() if line.startswith(b"id:"))


def check_since_finds_event():
    cluster = create_cluster(1).start_until_ready()
    gateway = cluster.gateways[0]
    gateway.append_events("before", 5)
    stop_members(cluster.voters)
    running = cluster.voters if IS_CONTROL else cluster.voters[:3]
    start_members(running[:2])
    for slow in running[:2]:
        wait_until(slow.get_status, f"{slow.name} to listen")
        set_clock_offset(slow, -50)
    start_members(running[2:])
    leader = find_leader_among(running)
    wait_until(gateway.is_ready, "the gateway to find the leader")
    time.sleep(3)  # Exceeds the tolerance of 2 s between the log's time and a correct clock.
    since = f"since={datetime.datetime.now(datetime.UTC):%Y-%m-%dT%H:%M:%SZ}"
    wait_until(lambda: gateway.send_request("/v1/events?key=k", b"100", {"Idempotency-Key": "payment"})[0] in (200, 201), "a receipt")
    for server in leader, gateway:
        for query in since, f"{since}&key=k":
            page = read_page(server, query)
            expect(page == {5: "payment"}, f"the payment has the timestamp {leader.read_events('from=5')[0]['timestamp']}, and {query} returns {page} on {server.name}")
        first_id = read_first_tail_id(server, since)
        expect(first_id and first_id.endswith("5"), f"a tail with {since} starts with {first_id} on {server.name}")
    return "since returned the event"


run_case(check_since_finds_event)
