#!/usr/bin/env -S python3 -B
"""Steps: `quorlog init --hosts gateways.quorlog.svc`, as in containers.md. A gateway is added with `credentials issue --gateways NAME`, and an existing one
gets a new address with `credentials issue --gateways NAME=IP`.
Expected: an HTTPS client of the shared name can use every gateway. CONTROL=1 repeats --hosts on `credentials issue`."""
from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_command, run_required, start_members, wait_until

SHARED_NAME = "gateways.quorlog.svc"


def request_readiness(gateway, *flags):
    return run_command("curl", "-fsS", "-H", "Host: localhost", "--cacert", "quorlog-credentials/admin/ca.pem", "--resolve", f"{SHARED_NAME}:7401:{gateway.ip}", *flags, f"https://{SHARED_NAME}:7401/readyz")


def check_gateways_have_shared_name():
    cluster = Cluster()
    gateways = unchanged, moved, added = [cluster.add_member("gateway", f"gateway-{number}") for number in range(3)]
    run_required(QUORLOG, "init", "--hosts", SHARED_NAME, "--gateways", f"{unchanged.name},{moved.name}", "--voters", ",".join(voter.name for voter in cluster.voters))
    for specification in (added.name, f"{moved.name}={moved.ip}"):
        output = run_required(QUORLOG, "credentials", "issue", "--gateways", specification, *(["--hosts", SHARED_NAME] if IS_CONTROL else []))
    for member in cluster.members:
        member.flags += ["--credentials", f"quorlog-credentials/members/{member.name}"]
    start_members(cluster.members)
    wait_until(lambda: all(request_readiness(gateway, "--insecure").returncode == 0 for gateway in gateways), "the gateways to be ready")
    errors = {gateway.name: result.stderr.splitlines()[0] for gateway in gateways if (result := request_readiness(gateway)).returncode}
    expect(not errors, f"ready gateways fail their clients: {errors}; `credentials issue` printed: {output}")
    return "every gateway has the shared name"


run_case(check_gateways_have_shared_name)
