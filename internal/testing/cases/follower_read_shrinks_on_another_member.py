#!/usr/bin/env -S python3 -B
"""Steps: one of two followers is cut off from the members, and still reachable over HTTP. The log grows from 10 to 20 events. An HTTP reader reads it with
consistency=follower from the healthy follower, and 6 s later repeats the same request on the other one, as behind a load balancer.
Expected: the second answer has all that the first had, is an error, or says that it may be incomplete.
Control: the reader sends min_end_offset."""
import json
import time

from harness import IS_CONTROL, NATIVE_PORT, Cluster, drop_packets, expect, run_case, run_required, wait_until
from lib_known import read_page


def list_local_ports(member):
    """Return the local ports of the member's TCP connections to other members."""
    lines = run_required("ss", "-Htnp", "dport", "=", f":{NATIVE_PORT}").splitlines()
    return [line.split()[3].rsplit(":", 1)[1] for line in lines if f"pid={member.process.pid}," in line]


def check_view_does_not_shrink():
    cluster = Cluster()
    healthy, isolated = cluster.add_member("follower", "follower-1"), cluster.add_member("follower", "follower-2")
    cluster.start_until_ready().voters[0].append_events("before", 10)
    wait_until(lambda: len(read_page(isolated, "consistency=follower") or {}) == 10, "the first 10 events")
    ports = ", ".join(list_local_ports(isolated))
    drop_packets(f"tcp dport {{ {ports} }}", f"tcp dport {NATIVE_PORT} tcp flags syn")  # The other members keep their connections.
    cluster.voters[0].append_events("payment", 10)
    wait_until(lambda: len(read_page(healthy, "consistency=follower") or {}) == 20, "20 events on the healthy follower")
    time.sleep(6)
    status_code, body = isolated.send_request("/v1/events?consistency=follower" + "&min_end_offset=20" * IS_CONTROL)
    page = json.loads(body)
    expect(status_code != 200 or page["next_offset"] >= 20 or set(page) != {"events", "next_offset"},
           f"the reader saw 20 events, and then got 200 with next_offset {page.get('next_offset')} and no other field from a follower whose /readyz is "
           f"{isolated.send_request('/readyz')[0]}")
    return f"the second answer was {status_code}"


run_case(check_view_does_not_shrink)
