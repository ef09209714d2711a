#!/usr/bin/env -S python3 -B
"""Steps: a secure cluster runs beside a copy with the same keys, whose gateway gets the IP address of a killed production gateway. Production's voter-1 stops.
The operator runs `quorlog status` and revokes a token, through a production voter and a production gateway. The copy has production's ID at first, and is then forked.
Expected: the commands use no voter of the copy, and list them only as learners before the fork,
production refuses the revoked tokens, and the fork has none of the later revocations."""
import re
import shutil
import signal
import time

from harness import QUORLOG, Cluster, expect, poll_until, require, run_case, run_command, run_required, start_members, stop_members, wait_until
from lib_known import SecureCluster, create_cold_copy


def add_credentials(member, directory, cluster):
    run_required(QUORLOG, "credentials", "issue", "--dir", directory, f"--{member.role}s", f"{member.name}={member.ip}")
    member.flags, member.tls_context = ["--credentials", f"{directory}/members/{member.name}"], cluster.voters[0].tls_context
    return member


def run_through(server, *arguments):
    return run_command(QUORLOG, *arguments, "--servers", server.address, "--credentials", "credentials/admin")


def check_commands_use_production():
    cluster = Cluster()
    secure = SecureCluster(cluster)
    cluster.start_until_ready()
    token_names = [f"{phase}-{role}" for phase in ("copy", "fork") for role in ("voter", "gateway")]
    for name in token_names:
        secure.run_admin("token", "create", "--name", name, "--scope", "read", "--output", name)
    copy = create_cold_copy(cluster)
    shutil.copytree("credentials", "copy-credentials")
    start_members([add_credentials(voter, "copy-credentials", cluster) for voter in copy.voters])
    gateway, old_gateway = (add_credentials(cluster.add_member("gateway", name), "credentials", cluster) for name in ("gateway", "old-gateway"))
    cluster.start_until_ready()
    wait_until(lambda: "old-gateway" in secure.run_admin("members"), "gossip to list old-gateway")
    stop_members([old_gateway])
    test_gateway = copy.add_member("gateway", "test-gateway")
    test_gateway.ip, copy.id = old_gateway.ip, cluster.id
    add_credentials(test_gateway, "copy-credentials", cluster)

    for phase in ("copy", "fork"):
        error = phase == "fork" and copy.run_formation("fork", "--timeout", "30s")
        require(not error, f"`cluster fork` failed: {error}")
        test_gateway.start_process()
        stop_members(cluster.voters[:1], signal.SIGTERM)
        time.sleep(3)  # Gossip would merge the lists meanwhile.
        for server in (cluster.voters[1], gateway):
            report = run_through(server, "status").stdout
            states = {state for voter in copy.voters for state in re.findall(rf"^{voter.name} +{voter.address} +(\S+)", report, re.MULTILINE)}
            expect(cluster.id in report and states <= ({"learner"} if phase == "copy" else set()), f"beside the {phase}, status printed: {report}")
            result = run_through(server, "token", "revoke", f"{phase}-{server.role}")
            expect(result.returncode == 0, f"beside the {phase}, `token revoke` through {server.name} printed: {result.stderr}")
        cluster.voters[0].start_process()
        wait_until(cluster.voters[0].is_ready, "voter-1 to be ready again")
        for role in ("voter", "gateway"):
            expect(poll_until(lambda: secure.get_status_codes(f"{phase}-{role}")[0] == 401, 15), f"production accepts the revoked token {phase}-{role}")
        stop_members([test_gateway])
    secure.cluster = copy
    expect((status_codes := [secure.get_status_codes(name)[0] for name in token_names[2:]]) == [200] * 2, f"the fork answers the tokens with {status_codes}")
    return "the commands used production's voters"


run_case(check_commands_use_production)
