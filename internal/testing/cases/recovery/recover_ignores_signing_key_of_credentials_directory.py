#!/usr/bin/env -S python3 -B
"""Steps: the operator has revoked the initial admin token, and runs commands with --credentials admin --token-file FILE. With two voters upgraded,
all hosts lose power. Those two return with intact disks, so no majority can vouch for a token. The operator attests, and again once a voter of v0.3.0 has returned.
Expected: `recover` uses the signing key in --credentials, as `token create` does and as its own error message advises, and appends resume.
Control: FILE is in the admin directory."""
import os

from harness import IS_CONTROL, expect, poll_until, require, run_case, start_members, wait_until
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
    running = cluster.voters[1:3]
    start_members(running)
    wait_until(lambda: cluster.run_admin_command("recover", *token_flags).stdout.count("cannot prove") >= 2, "two voters to wait for an attestation")
    os.rename(f"{ADMIN_DIRECTORY}/token-key.pem", "absent-key.pem")
    require(cluster.run_admin_command("recover", "--attest-not-restored", *token_flags).returncode != 0, "the attestation needs no signing key")
    os.rename("absent-key.pem", f"{ADMIN_DIRECTORY}/token-key.pem")
    result = cluster.run_admin_command("recover", "--attest-not-restored", *token_flags)
    expect(result.returncode == 0 and result.stdout.count("accepted the attestation") == 2, f"recover exited with {result.returncode}: {result.stderr}")
    start_members(cluster.voters[:1])

    def attest_and_append():
        cluster.run_admin_command("recover", "--attest-not-restored", *token_flags)
        return cluster.run_admin_command("append", "second", "--timeout", "2s", *token_flags).returncode == 0

    expect(poll_until(attest_and_append, 30), "no append succeeded within 30 s of the third voter's start")
    return "the cluster recovered"


run_case(check_cluster_recovers, revisions=[OLD_RELEASE])
