#!/usr/bin/env -S python3 -B
"""Steps: a gateway is paused for 3 s. An HTTP reader sends next_offset 3 for its cursor there, and stops waiting after 1 s. No FIN reaches the gateway: the
connection stays in the reader's pool or behind a proxy. The reader continues through another gateway, which acknowledges next_offset 8. The first gateway resumes.
Expected: the cursor stays at 8.
Control: both writes have if_version."""
import contextlib
import json
import signal
import time

from harness import IS_CONTROL, Cluster, expect, require, run_case, signal_members
from lib_known import wait_until_paused


def put_cursor(connection, next_offset, query="?if_version=any"):
    with contextlib.suppress(TimeoutError):
        connection.request("PUT", f"/v1/cursors/billing{query}", json.dumps({"next_offset": next_offset}))
        return json.loads(connection.getresponse().read())


def check_cursor_stays():
    cluster = Cluster()
    paused, healthy = cluster.add_member("gateway", "gateway-1"), cluster.add_member("gateway", "gateway-2")
    cluster.start_until_ready().voters[0].append_events("payment", 10)
    version = put_cursor(paused.create_connection(), 1)["version"]
    query = f"?if_version={version}" if IS_CONTROL else "?if_version=any"
    signal_members([paused], signal.SIGSTOP)
    wait_until_paused(paused.process)
    abandoned_connection = paused.create_connection(timeout_seconds=1)
    require(put_cursor(abandoned_connection, 3, query) is None, "the paused gateway answered")
    require(put_cursor(healthy.create_connection(), 8, query).get("next_offset") == 8, "the later write failed")
    time.sleep(2)
    signal_members([paused], signal.SIGCONT)
    time.sleep(3)
    cursor = healthy.get_json("/v1/cursors/billing")
    expect(cursor["next_offset"] == 8, f"next_offset 8 was acknowledged after the first write had timed out, and the cursor is now {cursor}")
    return "the cursor stayed at 8"


run_case(check_cursor_stays)
