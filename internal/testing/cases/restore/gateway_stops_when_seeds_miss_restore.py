#!/usr/bin/env -S python3 -B
"""Steps: two gateways are suspended in an outage that destroys the voters' disks, so the operator cannot stop them. The cluster is restored.
A new gateway has one voter and those two gateways in --join, and acknowledges appends. The two gateways resume, without a leader. No other cluster runs.
Expected: the new gateway keeps acknowledging appends. Control: the two gateways stay suspended."""
import signal
import time

from harness import IS_CONTROL, Cluster, are_ready, create_archive_flags, expect, get_last_line, require, run_case, signal_members, start_members, stop_members, wait_until


def check_gateway_keeps_serving():
    cluster = Cluster(voter_flags=create_archive_flags())
    seeds = [cluster.add_member("gateway", f"seed-{index}") for index in range(2)]
    cluster.start_until_ready().voters[0].append_events("first", 5)
    cluster.wait_until_archived(5)
    signal_members(seeds, signal.SIGSTOP)
    stop_members(cluster.voters)
    require(not (error := cluster.restore_voters()), error)
    start_members(cluster.voters)
    wait_until(lambda: are_ready(cluster.voters), "the restored voters to be ready")
    gateway = cluster.add_member("gateway")
    gateway.start_with_flags("--role", "gateway", "--name", gateway.name, "--listen", gateway.address,
                             "--join", ",".join(member.address for member in [cluster.voters[0], *seeds]))
    gateway.append_events("restored", 5)
    signal_members([] if IS_CONTROL else seeds, signal.SIGCONT)
    time.sleep(8)
    expect(gateway.try_append(8), f"the gateway acknowledges no append; its log ends with {get_last_line(gateway.log_path.read_text())}")
    return "the gateway appends"


run_case(check_gateway_keeps_serving)
