#!/usr/bin/env -S python3 -B
"""Steps: the company's CA certificate expires in 10 days, and `status` advises `quorlog credentials rotate`. The company renews that certificate with the same key.
Expected: some command installs it, so that the warning ends, and it outlasts a later `credentials renew`. CONTROL=1 renews the CA with a new key. It needs openssl."""
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, poll_until, run_case, run_command, run_required, signal_members, start_members, wait_until


def create_ca(name, key_name, day_count):
    if not Path(f"{key_name}-key.pem").exists():
        run_required("openssl", "genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", f"{key_name}-key.pem")
    run_required("openssl", "req", "-x509", "-key", f"{key_name}-key.pem", "-days", day_count, "-subj", "/CN=company", "-out", f"{name}.pem")
    return ["--ca-cert", f"{name}.pem", "--ca-key", f"{key_name}-key.pem"]


def check_renewed_ca_is_installed():
    cluster = Cluster()
    run_required(QUORLOG, "init", "--voters", ",".join(voter.name for voter in cluster.voters), *create_ca("expiring", "first", 10))
    for voter in cluster.voters:
        voter.flags = ["--credentials", f"quorlog-credentials/members/{voter.name}"]
    start_members(cluster.voters)

    def read_status():
        return run_command(QUORLOG, "status", "--servers", cluster.servers, "--credentials", "quorlog-credentials/admin").stdout
    wait_until(lambda: "replace it with `quorlog credentials rotate`" in read_status(), "the warning")
    result = run_command(QUORLOG, "credentials", "rotate", "prepare", *create_ca("renewed", "second" if IS_CONTROL else "first", 3000))
    commands = [["rotate", "activate"], ["rotate", "finish"], ["renew"]]
    if result.returncode:
        expect("credentials renew --ca-cert" in result.stderr, f"`prepare` names no command that installs the certificate: {result.stderr}")
        commands = [["renew", "--ca-cert", "renewed.pem"], ["renew"]]
    for command in commands:
        signal_members(cluster.voters, signal.SIGHUP)
        time.sleep(1)
        run_required(QUORLOG, "credentials", *command)
    signal_members(cluster.voters, signal.SIGHUP)
    expect(poll_until(lambda: (status := read_status()) and "expires at" not in status, 30), f"the status still warns: {read_status()}")
    run_required(QUORLOG, "append", "after", "--servers", cluster.servers, "--credentials", "quorlog-credentials/admin")
    return "the renewed CA certificate is in use"


run_case(check_renewed_ca_is_installed)
