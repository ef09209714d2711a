#!/usr/bin/env -S python3 -B
"""Steps: the link between a gateway and the leader drops all packets. The gateway still reaches the four other voters, which hear the
leader, and --join lists all five. The gateway serves appends through another voter. It is then restarted, as is a follower with the
same fault. With CONTROL=1, neither is restarted.
Expected: within 30 s both serve again through another voter, since they reach four of five voters."""
import signal

from harness import IS_CONTROL, Cluster, drop_packets, expect, list_warnings, poll_until, require, run_case, start_members, stop_members

TIMEOUT_SECONDS = 30


def check_restarted_members_serve():
    cluster = Cluster()
    gateway, follower = members = [cluster.add_member("gateway"), cluster.add_member("follower")]
    cluster.start_until_ready()
    gateway.append_events("before", 5)
    leader = cluster.find_leader()
    drop_packets(*(f"ip saddr {source.ip} ip daddr {target.ip}" for member in members for source, target in [(member, leader), (leader, member)]))
    require(gateway.try_append(15) and poll_until(follower.read_events, 15), "the running members do not use another voter")
    if not IS_CONTROL:
        stop_members(members, signal.SIGTERM)
        start_members(members)
    receipt = gateway.try_append(TIMEOUT_SECONDS)
    events = poll_until(follower.read_events, 5)
    require(leader.get_status().get("state") == "leader", "the leader has changed")
    expect(receipt and events, f"{TIMEOUT_SECONDS} s after the restart, an append gets {gateway.send_request('/v1/events', b'x', {'Idempotency-Key': 'last'})} and "
                               f"a read on the follower {follower.send_request('/v1/events')[0]}; the first warning: {list_warnings([gateway])[:1]}")
    return "the gateway and the follower serve through another voter"


run_case(check_restarted_members_serve)
