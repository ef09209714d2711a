"""A reader that changes to a follower that is cut off from the other members."""
import json
import time

from harness import NATIVE_PORT, Cluster, drop_packets, run_required, wait_until
from lib_known import read_page


def list_local_ports(member):
    """Return the local ports of the member's TCP connections to other members."""
    lines = run_required("ss", "-Htnp", "dport", "=", f":{NATIVE_PORT}").splitlines()
    return [line.split()[3].rsplit(":", 1)[1] for line in lines if f"pid={member.process.pid}," in line]


def read_from_isolated_follower(query):
    """Return the status code and the page of a follower read on a follower that was cut off at 10 of 20 events."""
    cluster = Cluster()
    healthy, isolated = cluster.add_member("follower", "follower-1"), cluster.add_member("follower", "follower-2")
    cluster.start_until_ready().voters[0].append_events("before", 10)
    wait_until(lambda: len(read_page(isolated, "consistency=follower") or {}) == 10, "the first 10 events")
    ports = ", ".join(list_local_ports(isolated))
    drop_packets(f"tcp dport {{ {ports} }}", f"tcp dport {NATIVE_PORT} tcp flags syn")  # The other members keep their connections.
    cluster.voters[0].append_events("payment", 10)
    wait_until(lambda: len(read_page(healthy, "consistency=follower") or {}) == 20, "20 events on the healthy follower")
    time.sleep(6)
    status_code, body = isolated.send_request(f"/v1/events?{query}")
    return status_code, json.loads(body)
