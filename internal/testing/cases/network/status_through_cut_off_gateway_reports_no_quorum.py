#!/usr/bin/env -S python3 -B
"""Steps: a site with one gateway and the operator's machine loses its link to the voters, which keep committing. The operator runs `status` and `transfer-leader` there.
Expected: both exit with 3 and say that they reach no quorum. Neither says that the cluster has none, or points to `recover`.
Control: the link stays up."""
from harness import IS_CONTROL, QUORLOG, drop_packets, expect, require, run_case, run_command, wait_until
from lib_kafka import create_cluster


def check_status_states_only_what_it_knows():
    cluster = create_cluster(1).start_until_ready()
    gateway, voter_ips = cluster.gateways[0], ", ".join(voter.ip for voter in cluster.voters)
    if not IS_CONTROL:  # Members dial from their own addresses, and the commands from 127.0.0.1.
        drop_packets(f"ip saddr 127.0.0.1 ip daddr {{ {voter_ips} }} tcp dport 7400", f"ip saddr {gateway.ip} ip daddr {{ {voter_ips} }}")
        wait_until(lambda: not gateway.get_status()["has_quorum"], "the gateway to lose its leader")
    for command in "status", "transfer-leader":
        result = run_command(QUORLOG, command, "--servers", gateway.address)
        require(cluster.voters[0].try_append(10), "the voters have lost their quorum")
        expect("has no quorum" not in result.stderr and "recover" not in result.stderr and "No quorum." not in result.stdout,
               f"the voters commit, and {command} printed {result.stdout[:40]!r} and {result.stderr!r}")
        expect(result.returncode == (0 if IS_CONTROL else 3) and IS_CONTROL != ("5 of 5 voters do not answer" in result.stderr), f"{command} gave {result}")
    return "neither command denied the quorum"


run_case(check_status_states_only_what_it_knows)
