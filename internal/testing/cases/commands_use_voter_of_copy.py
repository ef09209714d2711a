#!/usr/bin/env -S python3 -B
"""Steps: a secure cluster runs beside a test copy with the same keys, and a reused IP address merges their gossip lists. While production's voter-1 restarts,
the copy's takes that name in gossip. The operator runs `quorlog status` and revokes a token, through a production voter and a production gateway.
Expected (B12): the commands use no voter of the copy, and production refuses the revoked tokens."""
import shutil
import signal

from harness import QUORLOG, Cluster, expect, poll_until, run_case, run_required, stop_members, wait_until
from lib_known import SecureCluster, create_cold_copy, reuse_gateway_address


def add_credentials(member, directory, cluster):
    run_required(QUORLOG, "credentials", "issue", "--dir", directory, f"--{member.role}s", f"{member.name}={member.ip}")
    member.flags, member.tls_context = ["--credentials", f"{directory}/members/{member.name}"], cluster.voters[0].tls_context
    return member


def check_commands_use_production():
    cluster = Cluster()
    secure = SecureCluster(cluster)
    cluster.start_until_ready()
    for name in ("first", "second"):
        secure.run_admin("token", "create", "--name", name, "--scope", "read", "--output", name)
    copy = create_cold_copy(cluster)
    shutil.copytree("credentials", "copy-credentials")
    for voter in copy.voters:
        add_credentials(voter, "copy-credentials", cluster)
    gateway, old_gateway = (add_credentials(cluster.add_member("gateway", name), "credentials", cluster) for name in ("gateway", "old-gateway"))
    copy.start_until_ready()
    cluster.start_until_ready()
    wait_until(lambda: "old-gateway" in secure.run_admin("members"), "gossip to list old-gateway")
    reuse_gateway_address(old_gateway, copy, lambda member: add_credentials(member, "copy-credentials", cluster))
    stop_members(cluster.voters[:1], signal.SIGTERM)

    def run_through(server, *arguments):
        return run_required(QUORLOG, *arguments, "--servers", server.address, "--credentials", "credentials/admin")

    servers = {"first": cluster.voters[1], "second": gateway}
    for server in servers.values():
        wait_until(lambda: copy.voters[0].address in run_through(server, "members"), f"{server.name} to list the copy's voter-1", 60)
    cluster.voters[0].start_process()
    wait_until(cluster.voters[0].is_ready, "voter-1 to be ready again")
    for name, server in servers.items():
        run_through(server, "token", "revoke", name)
        expect(poll_until(lambda: secure.get_status_codes(name)[0] == 401, 15), f"production accepts a token that was revoked through {server.name}")
        report = run_through(server, "status")
        expect(copy.voters[0].address not in report, f"the status through {server.name} shows a voter of the copy: {report}")
    return "the commands used production's voters"


run_case(check_commands_use_production)
