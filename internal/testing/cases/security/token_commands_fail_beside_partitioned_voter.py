#!/usr/bin/env -S python3 -B
"""Steps: the first voter in --servers, which is not the leader, is cut off from the other members. The operator's host still reaches all
five voters, and the other four have a quorum. After the cut-off voter has listed the others as dead, the operator revokes a leaked token.
Expected: token commands need only an admin token and a quorum, so `token revoke` succeeds, as `cursors set` and `append` do.
CONTROL=1 cuts off the last voter in --servers instead."""
from harness import IS_CONTROL, QUORLOG, Cluster, drop_packets, expect, get_last_line, run_case, run_command, run_required, wait_until
from lib_stress import ADMIN_DIRECTORY, secure_cluster


def check_revocation_beside_partitioned_voter():
    cluster = Cluster()
    secure_cluster(cluster)
    cluster.start_until_ready()
    admin_flags = ["--servers", cluster.servers, "--credentials", ADMIN_DIRECTORY]
    run_required(QUORLOG, "token", "create", "--name", "leaked", "--scope", "append", "--output", "leaked.token", *admin_flags)
    wait_until(lambda: run_command(QUORLOG, "transfer-leader", "--to", "voter-3", *admin_flags).returncode == 0
               or cluster.find_leader().name == "voter-3", "voter-3 to lead")

    partitioned = cluster.voters[-1 if IS_CONTROL else 0]
    other_ips = "{ " + ", ".join(voter.ip for voter in cluster.voters if voter is not partitioned) + " }"
    drop_packets(f"ip saddr {partitioned.ip} ip daddr {other_ips}", f"ip saddr {other_ips} ip daddr {partitioned.ip}")
    wait_until(lambda: run_required(QUORLOG, "members", "--json", "--servers", partitioned.address, "--credentials", ADMIN_DIRECTORY)
               .replace(" ", "").count('"state":"dead"') == 4, f"{partitioned.name} to list the other voters as dead")
    run_required(QUORLOG, "cursors", "set", "billing", 0, *admin_flags)

    results = [run_command(QUORLOG, "token", "revoke", "leaked", "--timeout", "30s", *admin_flags) for _ in range(3)]
    append = run_command(QUORLOG, "append", "event", "--servers", cluster.servers, "--ca-file", f"{ADMIN_DIRECTORY}/ca.pem", "--token-file", "leaked.token")
    expect(any(result.returncode == 0 for result in results),
           f"3 of 3 runs of `token revoke` failed although four voters have a quorum, and an append with the token exits with "
           f"{append.returncode}: {get_last_line(results[-1].stderr)}")
    return "the token was revoked"


run_case(check_revocation_beside_partitioned_voter)
