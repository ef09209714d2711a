#!/usr/bin/env -S python3 -B
"""Steps: a gateway's wall clock is 10 s behind; the voters' clocks are correct. An event is appended, and a reader long-polls through that
gateway with since= the event's own timestamp and wait=2s.
Expected: a wrong clock only delays answers, so the page has the stored event, or the error is retryable.
Control: the gateway's clock is correct."""
from harness import IS_CONTROL, Cluster, expect, run_case, wait_until
from lib_known import set_clock_offset


def check_stored_event_is_served():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    set_clock_offset(gateway, 0 if IS_CONTROL else -10)
    gateway.append_events("scan", 1)
    timestamp = wait_until(gateway.read_events, "the event")[0]["timestamp"]
    status_code, body = gateway.send_request(f"/v1/events?since={timestamp}&wait=2s")
    expect(status_code == 200 and b"scan-0" in body or status_code == 503, f"since={timestamp}, the timestamp of a stored event, gets {status_code} {body}")
    return "the page has the stored event"


run_case(check_stored_event_is_served)
