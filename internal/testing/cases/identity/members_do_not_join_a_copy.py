#!/usr/bin/env -S python3 -B
"""Steps: production is copied, and then moves three voters, so that the copy knows few of its addresses. A gateway and a follower with a cache restart
while their links to production are down, and the only address in their --join that answers is the copy's. The copy is then forked, and gets a gateway
and events. The links return.
Expected: neither member serves or names the copy, before or after its fork, and both return to production without a restart.
A gateway that was copied with production's cluster ID, and has only the copy in --join, does not reach production."""
import signal

from harness import Cluster, are_ready, drop_packets, expect, list_warnings, poll_until, run_case, run_command, start_members, stop_dropping_packets, stop_members, wait_until
from lib_known import create_cold_copy, fork_copy, read_page


def expect_no_service(gateway, follower, context):
    expect(not gateway.try_append(4), f"{context}, the gateway acknowledged an append without reaching production")
    producer = run_command("kcat", "-P", "-b", gateway.kafka_address, "-t", "payments", "-X", "message.timeout.ms=2000", input="record\n")
    expect(producer.returncode, f"{context}, a Kafka producer got an acknowledgement through the gateway")
    expect(not read_page(follower, "from=5&limit=10"), f"{context}, the follower served events without reaching production")


def check_members_stay_in_production():
    cluster = Cluster()
    members = gateway, follower = cluster.add_member("gateway"), cluster.add_member("follower")
    acknowledged = cluster.start_until_ready().voters[0].append_events("common", 5)
    wait_until(lambda: read_page(follower, "limit=1000") == acknowledged, "the follower to serve the common events")
    stop_members(members, signal.SIGTERM)
    copy = create_cold_copy(cluster)
    start_members([*cluster.voters, *copy.voters])
    wait_until(lambda: are_ready(cluster.voters), "production to resume")
    copied_gateway = copy.add_member("gateway", "test-gateway")
    copied_gateway.start_process()
    for voter in cluster.voters[:3]:
        cluster.move_voter(voter)
    acknowledged |= cluster.voters[0].append_events("payment", 5)
    expect(not copied_gateway.try_append(1), "a gateway with only the copy in --join acknowledged an append")

    drop_packets(f"ip saddr {{ {gateway.ip}, {follower.ip} }} ip daddr {{ {', '.join(voter.ip for voter in cluster.voters)} }}")
    for member in members:
        member.flags = ["--join", copy.voters[0].address]
    start_members(members)
    expect_no_service(gateway, follower, "beside the copy")
    stop_members([copied_gateway])
    fork_copy(copy)
    copied_gateway.append_events("load-test", 20)
    expect_no_service(gateway, follower, "beside the fork")
    expect(poll_until(lambda: f"is in cluster {copy.id}" in str(list_warnings([gateway])), 20), f"the gateway warns: {list_warnings([gateway])}")
    metadata = run_command("kcat", "-b", gateway.kafka_address, "-L", "-m", 2).stdout
    expect(copied_gateway.kafka_address not in metadata, f"the gateway names the fork's to Kafka clients: {metadata}")

    stop_dropping_packets()
    acknowledged |= gateway.append_events("later", 1)
    cluster.voters[0].expect_events(acknowledged, "in production")
    expect(poll_until(lambda: read_page(follower, "limit=1000") == acknowledged, 30), f"the follower shows {read_page(follower, 'limit=1000')}")
    expect(len(copy.voters[0].read_request_ids()) == 25, f"the fork has {copy.voters[0].read_request_ids()}")
    return "the gateway and the follower served only production"


run_case(check_members_stay_in_production)
