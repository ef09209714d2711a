#!/usr/bin/env -S python3 -B
"""Steps: an operator's machine reaches only one gateway, as through `kubectl port-forward` or an SSH tunnel. The cluster is healthy, and
`quorlog append` works from there. The operator runs `quorlog status` and `quorlog transfer-leader`. In the control, all voters are reachable.
Expected: neither says that the cluster has no quorum or refuses appends. `status` reports the quorum, and `transfer-leader` may fail because the
voters are unreachable. Once a majority is killed, `status` exits with 3, although the gateway may not have noticed yet."""
import signal
import subprocess

from harness import IS_CONTROL, QUORLOG, expect, get_last_line, require, run_case, run_required, stop_members
from lib_kafka import create_cluster


def check_status_makes_no_false_statement():
    cluster = create_cluster(1).start_until_ready()
    gateway, voter_ips = cluster.gateways[0], ", ".join(voter.ip for voter in cluster.voters)
    if not IS_CONTROL:  # Members dial from their own addresses, and the commands from 127.0.0.1.
        run_required("nft", "-f", "-", input="table ip faults { chain input { type filter hook input priority 0;\n"
                     f"ip saddr 127.0.0.1 ip daddr {{ {voter_ips} }} tcp dport 7400 drop\n}}\n}}\n")

    def run_operator_command(*arguments):
        return subprocess.run([QUORLOG, *arguments, "--servers", gateway.address], capture_output=True, text=True, timeout=60)

    require(run_operator_command("append", "before").returncode == 0, "the append through the gateway failed")
    results = {command: run_operator_command(command) for command in ("status", "transfer-leader")}
    require(run_operator_command("append", "after").returncode == 0 and gateway.get_status()["has_quorum"], "the cluster lost its quorum")
    false_statements = {command: f"exit code {result.returncode}: {get_last_line(result.stderr)}" for command, result in results.items()
                        if "has no quorum" in result.stderr}
    expect(not false_statements, f"the gateway has a quorum and stores appends, and the commands printed {false_statements}")
    expect(results["status"].returncode == 0 and "with a quorum" in results["status"].stdout, f"status printed {results['status']}")
    stop_members(cluster.voters[:len(cluster.voters) // 2 + 1], signal.SIGKILL)
    result = run_operator_command("status")
    expect(result.returncode == 3, f"without a majority, status printed {result}")
    return f"exit codes {[result.returncode for result in results.values()]} without a false statement"


run_case(check_status_makes_no_false_statement)
