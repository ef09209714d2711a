#!/usr/bin/env -S python3 -B
"""Steps: an HTTP reader sends next_offset 3 for its cursor while the network drops its packets to that gateway, and stops waiting after 1 s. It continues
through another gateway, which acknowledges next_offset 8. The network recovers, and TCP retransmits the first write.
Expected: a write without a version is refused with the remedy, so the reader adds if_version. The cursor stays at 8, also beside a delayed write without one."""
import contextlib
import json
import time

from harness import HTTP_PORT, Cluster, drop_packets, expect, require, run_case, stop_dropping_packets


def put_cursor(connection, next_offset, query=""):
    with contextlib.suppress(TimeoutError):
        connection.request("PUT", f"/v1/cursors/billing{query}", json.dumps({"next_offset": next_offset}))
        return json.loads(connection.getresponse().read())


def check_cursor_stays():
    cluster = Cluster()
    distant, healthy = cluster.add_member("gateway", "gateway-1"), cluster.add_member("gateway", "gateway-2")
    cluster.start_until_ready().voters[0].append_events("payment", 10)
    connections = [distant.create_connection() for _ in range(2)]
    refusal = put_cursor(connections[0], 1)
    expect(refusal.get("status") == 428 and "if_version" in refusal["detail"] and not healthy.get_json("/v1/cursors/billing"), f"a write without a version got {refusal}")
    query = f"?if_version={put_cursor(connections[1], 1, '?if_version=0')['version']}"
    drop_packets(f"ip daddr {distant.ip} tcp dport {HTTP_PORT}")
    for connection, delayed_query in zip(connections, ["", query]):
        connection.sock.settimeout(1)
        require(put_cursor(connection, 3, delayed_query) is None, "the gateway answered without receiving packets")
    require(put_cursor(healthy.create_connection(), 8, query).get("next_offset") == 8, "the later write failed")
    stop_dropping_packets()
    time.sleep(5)
    cursor = healthy.get_json("/v1/cursors/billing")
    expect(cursor["next_offset"] == 8, f"next_offset 8 was acknowledged after the first write had timed out, and the cursor is now {cursor}")
    return "the cursor stayed at 8"


run_case(check_cursor_stays)
