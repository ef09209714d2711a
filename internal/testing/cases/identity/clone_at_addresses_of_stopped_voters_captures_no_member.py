#!/usr/bin/env -S python3 -B
"""Steps: production's voters stop for block-level snapshots, while a gateway keeps running. Two voters of the clone get their namesakes' addresses, and the
others new ones. A second gateway starts with only those two and one more address in --join. The clone is forked, and restarts one of the two. Production resumes
with three voters, and later with all.
Expected: no gateway acknowledges an append outside production, `status` shows no voter of the fork, and production is unharmed."""
import signal

from harness import QUORLOG, Cluster, allocate_ip, are_ready, expect, run_case, run_command, start_members, stop_members, wait_until
from lib_clone import create_clone
from lib_known import fork_copy


def check_gateways_stay_in_production():
    cluster = Cluster()
    gateways = [cluster.add_member("gateway", "running-gateway")]
    acknowledged = cluster.start_until_ready().voters[0].append_events("common", 5)
    stop_members(cluster.voters, signal.SIGTERM)
    clone = create_clone(cluster)
    for voter in clone.voters[2:]:
        voter.ip = allocate_ip()
    start_members(clone.voters)
    gateways.append(new_gateway := cluster.add_member("gateway", "new-gateway"))
    new_gateway.start_with_flags("--role", "gateway", "--name", new_gateway.name, "--listen", new_gateway.address,
                                 "--join", ",".join(voter.address for voter in cluster.voters[:3]))
    expect(not any(server.try_append(2) for server in [clone.voters[0], *gateways]), "an append was acknowledged beside the clone")
    fork_copy(clone)
    clone.voters[0].append_events("load-test", 20)
    expect(not any(gateway.try_append(3) for gateway in gateways), "a gateway of production acknowledged an append beside the fork")

    start_members(cluster.voters[2:])
    stop_members(clone.voters[:1])
    start_members(clone.voters[:1])
    for gateway in gateways:
        acknowledged |= gateway.append_events(gateway.name, 2)
        report = run_command(QUORLOG, "status", "--servers", gateway.address).stdout
        expect(f"The cluster ID is {cluster.id}" in report and not any(voter.address in report for voter in clone.voters[2:]), f"status printed: {report}")
    expect(len(clone.voters[4].read_request_ids()) == 25, f"the fork has {clone.voters[4].read_request_ids()}")
    stop_members(clone.voters)
    start_members(cluster.voters[:2])
    wait_until(lambda: are_ready(cluster.members), "all members of production to be ready")
    cluster.voters[0].expect_events(acknowledged, "in production")
    return "both gateways appended only to production"


run_case(check_gateways_stay_in_production)
