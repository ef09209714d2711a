#!/usr/bin/env -S python3 -B
"""Steps: a fork of production runs at other addresses. A production gateway is killed, and a gateway of the fork gets its IP address. Four production voters
then lose power, and one of them starts again early, beside a new gateway, while its namesake in the fork is stopped.
Expected: neither cluster lists, names or uses a member of the other, and production resumes with its events."""
from harness import QUORLOG, Cluster, are_ready, expect, run_case, run_command, start_members, stop_members, wait_until
from lib_known import create_cold_copy, cut_power, fork_copy, reuse_gateway_address


def check_clusters_stay_apart():
    cluster = Cluster().start_until_ready()
    acknowledged = cluster.voters[0].append_events("common", 5)
    copy = fork_copy(create_cold_copy(cluster))
    old_gateway = cluster.add_member("gateway", "old-gateway")
    acknowledged |= cluster.start_until_ready().voters[0].append_events("payment", 1)
    reuse_gateway_address(old_gateway, copy)
    cluster.members.remove(old_gateway)
    cut_power(cluster.voters[:4])
    stop_members(copy.voters[:1])
    gateway = cluster.add_member("gateway")
    start_members([cluster.voters[0], gateway])
    wait_until(lambda: len(gateway.get_json("/v1/members").get("members", [])) > 2, "the gateway to gossip")
    metadata = run_command("kcat", "-b", gateway.kafka_address, "-L", "-m", 2).stdout
    expect(old_gateway.kafka_address not in metadata, f"the metadata names the fork's gateway: {metadata}")
    result = run_command(QUORLOG, "append", "--servers", gateway.address, "--timeout", "5s", "during-outage")
    expect(result.returncode, "an append was acknowledged while production had no quorum")
    for command in ("members", "status"):
        output = run_command(QUORLOG, command, "--servers", gateway.address).stdout
        expect("voter-2" in output and not any(voter.address in output for voter in copy.voters), f"{command} printed: {output}")
    start_members(cluster.voters[1:4])
    wait_until(lambda: are_ready(cluster.members), "production to resume")
    cluster.voters[0].expect_events(acknowledged | gateway.append_events("later", 1), "in production")
    expect(len(copy.voters[1].read_request_ids()) == 5, f"the fork has {copy.voters[1].read_request_ids()}")
    return "the clusters stayed apart"


run_case(check_clusters_stay_apart)
