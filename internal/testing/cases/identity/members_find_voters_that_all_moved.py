#!/usr/bin/env -S python3 -B
"""Steps: a gateway and a follower start while the cluster has no quorum, and are paused. The quorum returns, and all five voters move. A new gateway has one
voter and the two paused members in --join. Those resume, with only outdated addresses in their own --join.
Expected: all three serve."""
import signal

from harness import Cluster, are_ready, expect, list_warnings, poll_until, run_case, signal_members, start_members, stop_members, wait_until
from lib_known import read_page


def check_members_follow_the_voters():
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("before", 5)
    stop_members(cluster.voters[1:4], signal.SIGTERM)
    paused = gateway, follower = cluster.add_member("gateway"), cluster.add_member("follower")
    start_members(paused)
    wait_until(lambda: all(member.get_status().get("voters") for member in paused), "the members to have the voters' addresses")
    wait_until(lambda: len(cluster.voters[0].get_json("/v1/members").get("members", [])) == 7, "gossip to list the members")
    signal_members(paused, signal.SIGSTOP)
    start_members(cluster.voters[1:4])
    wait_until(lambda: are_ready(cluster.voters), "the quorum to return")
    for voter in list(cluster.voters):
        cluster.move_voter(voter)
    new_gateway = cluster.add_member("gateway", "new-gateway")
    new_gateway.start_with_flags("--role", "gateway", "--name", new_gateway.name, "--listen", new_gateway.address,
                                 "--join", ",".join(member.address for member in [cluster.voters[0], *paused]))
    acknowledged |= new_gateway.append_events("moved", 2)
    signal_members(paused, signal.SIGCONT)
    expect(receipt := gateway.try_append(30), f"the resumed gateway acknowledges no append, and warns: {list_warnings([gateway])}")
    acknowledged |= receipt | new_gateway.append_events("later", 1)
    expect(poll_until(lambda: read_page(follower, "limit=1000") == acknowledged, 30), f"the resumed follower warns: {list_warnings([follower])}")
    return "all three members serve"


run_case(check_members_follow_the_voters)
