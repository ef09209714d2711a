"""A read by key through a gateway with a slow link to the other members."""
import base64
import functools
import json
import os
import threading
import time

import lib_delay
from harness import Cluster, are_ready, expect, start_members, wait_until
from lib_known import set_voter_count
from lib_reads import append_lines

LINK_LOCK, forwarded_sizes = threading.Lock(), []


def forward_with_rate_limit(bytes_per_second, source, target, _):
    try:
        while chunk := source.recv(8192):
            target.sendall(chunk)
            with LINK_LOCK:
                time.sleep(len(chunk) / bytes_per_second)
                forwarded_sizes.append(len(chunk))
    except OSError:
        pass
    target.close()


def check_key_is_readable(bytes_per_second, has_until, timeout_seconds):
    cluster = set_voter_count(Cluster(), 1)
    follower, voter = cluster.add_member("follower"), cluster.voters[0]
    cluster.start_until_ready()
    for index in range(16):
        padding = [{"key_text": "padding", "data_base64": base64.b64encode(os.urandom(2500)).decode()} for _ in range(100)]
        append_lines(voter, [(f"match-{index}", [{"key_text": "parcel", "data_text": "x"}, *padding])])
        append_lines(voter, [(f"gap-{index}", [{"key_text": "padding", "data_text": "x"}] * 300)])
    end_offset = append_lines(voter, [("last", [{"data_text": "x"}])])[0]["offset"]
    until = voter.read_events(f"from={end_offset}")[0]["timestamp"]
    wait_until(lambda: follower.get_status()["key_index"]["end_offset"] > end_offset, "the key index")
    gateway = cluster.add_member("gateway")
    lib_delay.forward_with_delay = functools.partial(forward_with_rate_limit, bytes_per_second)
    lib_delay.delay_connections(gateway, [voter, follower], 0)
    start_members([gateway])
    wait_until(lambda: are_ready([gateway]), "the gateway to be ready")

    results, next_offset, event_count, deadline = [], 0, 0, time.monotonic() + timeout_seconds
    while event_count < 16 and time.monotonic() < deadline:
        status_code, body = gateway.send_request(f"/v1/events?key=parcel&from={next_offset}" + (f"&until={until}" if has_until else ""))
        page = json.loads(body) if status_code == 200 else {"events": [], "next_offset": next_offset}
        next_offset, event_count = page["next_offset"], event_count + len(page["events"])
        results.append(len(page["events"]) if status_code == 200 else f"HTTP {status_code}")
    summary = f"the reader got {event_count} of 16 events; the pages were {results}, after {timeout_seconds - deadline + time.monotonic():.1f} s and {sum(forwarded_sizes)} bytes"
    expect(event_count == 16, f"{summary}; the last response was {body[:200]}")
    return summary
