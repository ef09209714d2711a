#!/usr/bin/env -S python3 -B
"""Steps: v0.3.0 creates the credentials, runs the cluster and revokes the newest token of "leaked". After one voter's upgrade, the current program
rotates the CA and revokes a token. The other members are then upgraded one at a time, and another token is revoked at feature level 4.
Expected: the first token appends throughout, no revoked one does, `token renew leaked` fails throughout, and the CLI of v0.3.0 still lists tokens."""
import signal

import lib_guards
from harness import QUORLOG, are_ready, expect, run_case, run_command, run_required, signal_members, stop_members, wait_until
from lib_guards import ADMIN_DIRECTORY
from lib_rotation import VALIDITY, RotatingCluster, count_reloads

PREVIOUS_RELEASE = "781a785"
PREVIOUS_EXECUTABLE = f"bin/quorlog-{PREVIOUS_RELEASE}"


def upgrade_members(cluster, members):
    for member in members:
        stop_members([member], signal.SIGTERM)
        member.executable = QUORLOG
        member.start_process()
        wait_until(lambda: are_ready(cluster.members), f"the upgrade of {member.name}")


def check_credentials_survive():
    lib_guards.QUORLOG = PREVIOUS_EXECUTABLE
    cluster = RotatingCluster()
    for member in cluster.members:
        member.executable = PREVIOUS_EXECUTABLE
    cluster.start_until_ready()
    valid_token = cluster.create_token("depot-7", "--scope", "append")
    cluster.create_token("leaked", "--scope", "append")
    revoked_tokens = []

    def revoke_successor(name):
        token, token_id = cluster.run_token_command("renew", name, *VALIDITY)
        cluster.run_token_command("revoke", token_id)
        revoked_tokens.append(token)

    def check_tokens(stage):
        codes = [cluster.append_event(token) for token in [valid_token, *revoked_tokens]]
        expect(codes[0] in (200, 201) and set(codes[1:]) == {401}, f"{stage}, the valid token and then the revoked ones got {codes}")
        result = cluster.run_admin_command("token", "renew", "leaked", *VALIDITY)
        expect("is revoked" in result.stderr, f"{stage}, `token renew leaked` exited with {result.returncode}: {result.stderr}")
        result = run_command(PREVIOUS_EXECUTABLE, "token", "list", "--servers", cluster.servers, "--credentials", ADMIN_DIRECTORY)
        expect("leaked" in result.stdout, f"{stage}, `token list` of v0.3.0 exited with {result.returncode}: {result.stderr}")

    revoke_successor("leaked")
    lib_guards.QUORLOG = QUORLOG
    check_tokens("before the upgrade")
    upgrade_members(cluster, cluster.voters[:1])
    for step in (["prepare", "--only", "ca"], ["activate"], ["finish"]):
        run_required(QUORLOG, "credentials", "rotate", *step)
        previous_counts = {member: count_reloads(member) for member in cluster.members}
        signal_members(cluster.members, signal.SIGHUP)
        wait_until(lambda: all(count_reloads(member) > count for member, count in previous_counts.items()), "every member to reload its credentials")
        cluster.tls_context.load_verify_locations(f"{ADMIN_DIRECTORY}/ca.pem")
    cluster.create_token("mixed", "--scope", "append")
    revoke_successor("mixed")
    check_tokens("with both releases")
    upgrade_members(cluster, [*cluster.voters[1:], *cluster.gateways])
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 4 for member in cluster.members), "feature level 4")
    revoke_successor("depot-7")
    check_tokens("at feature level 4")
    return "the credentials and tokens work throughout"


run_case(check_credentials_survive, revisions=[PREVIOUS_RELEASE])
