#!/usr/bin/env -S python3 -B
"""Steps: while voters D and E are down, the admin token `operator` is created and `contractor` is revoked. All hosts lose power. D and E return,
and then C. Both tokens, without the signing key, send --attest-not-restored. After a second power loss only D and E return, and the admin directory attests.
Expected: two voters accept neither token, but the admin directory. Three refuse `contractor`, and recover with `operator`."""
from harness import QUORLOG, expect, run_case, run_command, start_members, stop_members, wait_until
from lib_guards import ADMIN_DIRECTORY, SecureCluster
from lib_known import cut_power


def run_attestation(voters, token_path):
    """Return the number of voters that accept, and the error output."""
    wait_until(lambda: all(voter.get_status().get("accepted_attestation") for voter in voters), "the voters to wait for an attestation")
    result = run_command(QUORLOG, "recover", "--servers", ",".join(voter.address for voter in voters), "--ca-file", f"{ADMIN_DIRECTORY}/ca.pem",
                         "--token-file", token_path, "--attest-not-restored")
    return result.stdout.count("accepted the attestation"), result.stderr


def check_only_valid_tokens_attest():
    cluster = SecureCluster(gateway_count=0).start_until_ready()
    c, d, e = cluster.voters[2:]
    cluster.create_token("contractor", "--scope", "admin", "--output", "contractor.token")
    stop_members([d, e])
    wait_until(lambda: cluster.run_admin_command("append", "first").returncode == 0, "an append without D and E")
    cluster.create_token("operator", "--scope", "admin", "--output", "operator.token")
    wait_until(lambda: cluster.run_admin_command("token", "revoke", "contractor").returncode == 0, "the revocation")
    cut_power(cluster.voters)

    start_members([d, e])
    for token_path in ("contractor.token", "operator.token"):
        accepted_count, error = run_attestation([d, e], token_path)
        expect(accepted_count == 0 and "signing key" in error, f"{accepted_count} of two voters accepted {token_path}: {error}")
    start_members([c])
    wait_until(lambda: c.get_status().get("accepted_attestation"), "C to wait for an attestation")
    accepted_count, error = run_attestation([d, e], "contractor.token")
    expect(accepted_count == 0, f"{accepted_count} of three voters accepted the revoked token")
    accepted_count, error = run_attestation([c, d, e], "operator.token")
    expect(accepted_count > 0 and not error, f"{accepted_count} of three voters accepted the valid token: {error}")
    wait_until(lambda: cluster.run_admin_command("append", "second").returncode == 0, "an append after the attestation")

    cut_power(cluster.voters)
    start_members([d, e])
    accepted_count, error = run_attestation([d, e], f"{ADMIN_DIRECTORY}/token")
    expect(accepted_count == 2, f"{accepted_count} of two voters accepted the admin directory: {error}")
    return "only the valid token and the admin directory attest"


run_case(check_only_valid_tokens_attest)
