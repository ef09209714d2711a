#!/usr/bin/env -S python3 -B
"""Steps: the cluster's CA is an intermediate of a company's root, and --ca-cert names its usual chain file (intermediate, then root).
The credentials of voter-5 leak, so the operator rotates everything to a second intermediate of that root, through `finish`.
If `prepare` refuses the chain file, the operator passes only the intermediate, as the error says.
A process then starts with the leaked certificate and key of voter-5. Its member.pem is followed by the old intermediate, as docs/security.md
describes, and it trusts the public new ca.pem too. It has no new secret.
Expected: "after finish, the old keys are rejected", so that process receives no new event.
CONTROL=1 passes only the intermediates in --ca-cert. It needs openssl."""
import json
import shutil
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, run_required, signal_members, stop_members, wait_until


def create_ca(name, issuer=None):
    """Write NAME.pem and NAME-key.pem, and return the flags that select this CA."""
    run_required("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", 3000, "-subj", f"/CN={name}",
                 "-addext", "basicConstraints=critical,CA:TRUE", "-addext", "keyUsage=keyCertSign", "-keyout", f"{name}-key.pem", "-out", f"{name}.pem",
                 *(["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}-key.pem"] if issuer else []))
    Path(f"{name}-chain.pem").write_text(Path(f"{name}.pem").read_text() + (Path(f"{issuer}.pem").read_text() if issuer and not IS_CONTROL else ""))
    return ["--ca-cert", f"{name}-chain.pem", "--ca-key", f"{name}-key.pem"]


def check_old_certificate_is_rejected():
    cluster = Cluster()
    create_ca("root")
    run_required(QUORLOG, "init", "--voters", ",".join(voter.name for voter in cluster.voters), *create_ca("first", "root"))
    for voter in cluster.voters:
        voter.flags = ["--credentials", f"quorlog-credentials/members/{voter.name}"]
        voter.start_process()
    admin_flags = ["--servers", cluster.servers, "--credentials", "quorlog-credentials/admin"]
    wait_until(lambda: run_command(QUORLOG, "append", "before", "--request-id", "before", *admin_flags).returncode == 0, "the first append")

    *remaining, leaked = cluster.voters
    stop_members([leaked], signal.SIGTERM)
    shutil.copytree(f"quorlog-credentials/members/{leaked.name}", "leaked")
    for step in (["prepare", *create_ca("second", "root"), *(["--old-ca-chain", "root.pem"] if IS_CONTROL else [])], ["activate"], ["finish"]):
        result = run_command(QUORLOG, "credentials", "rotate", *step)
        if step[0] == "prepare" and "without its issuers" in result.stderr:
            result = run_command(QUORLOG, "credentials", "rotate", "prepare", "--ca-cert", "second.pem", "--ca-key", "second-key.pem")
        require(result.returncode == 0, f"`rotate {step[0]}` exited with {result.returncode}: {result.stderr}")
        signal_members(remaining, signal.SIGHUP)
        time.sleep(2)
    time.sleep(3)
    run_required(QUORLOG, "append", "after", *admin_flags)

    for name, added_path in (("member.pem", "first.pem"), ("ca.pem", "quorlog-credentials/admin/ca.pem")):
        Path("leaked", name).write_text(Path("leaked", name).read_text() + Path(added_path).read_text())
    leaked.flags = ["--credentials", "leaked"]
    leaked.start_process()
    time.sleep(10)
    stop_members([leaked], signal.SIGTERM)
    end_offset = json.loads(run_required(QUORLOG, "verify", "--json", leaked.data_directory))["end_offset"]
    expect(end_offset < 2, f"after `finish`, a voter with the old certificate and key replicated the log through offset {end_offset}")
    return "the old certificate is rejected"


run_case(check_old_certificate_is_rejected)
