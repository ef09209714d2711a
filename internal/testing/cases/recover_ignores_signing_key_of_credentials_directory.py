#!/usr/bin/env -S python3 -B
"""Steps: the operator has revoked the initial admin token, and runs commands with --credentials admin --token-file FILE. With two voters upgraded,
all hosts lose power. Those two and one voter of v0.3.0 return with intact disks, and the operator attests.
Expected: `recover` uses the signing key in --credentials, as `token create` does and as its own error message advises, and appends resume.
Control: FILE is in the admin directory."""
import time

from harness import IS_CONTROL, expect, require, run_case, start_members, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_known import cut_power

OLD_RELEASE = "781a785"


def check_cluster_recovers():
    cluster = SecureCluster(gateway_count=0)
    for voter in (cluster.voters[0], *cluster.voters[3:]):
        voter.executable = f"bin/quorlog-{OLD_RELEASE}"
    cluster.start_until_ready()
    token_path = f"{ADMIN_DIRECTORY}/operator.token" if IS_CONTROL else "operator.token"
    token_flags = ["--token-file", token_path]
    cluster.create_token("operator", "--scope", "admin", "--output", token_path)
    require(cluster.run_admin_command("token", "revoke", "admin", *token_flags).returncode == 0, "the revocation of the initial token failed")
    cut_power(cluster.voters)
    running = cluster.voters[:3]
    start_members(running)
    time.sleep(5)
    wait_until(lambda: cluster.run_admin_command("recover", *token_flags).stdout.count("cannot prove") >= 3, "three voters to wait for an attestation")
    result = cluster.run_admin_command("recover", "--attest-not-restored", *token_flags)
    expect(result.returncode == 0, f"recover exited with {result.returncode}: {result.stderr}")
    wait_until(lambda: cluster.run_admin_command("append", "second", *token_flags).returncode == 0, "an append after the attestation")
    return "the cluster recovered"


run_case(check_cluster_recovers, revisions=[OLD_RELEASE])
