#!/usr/bin/env -S python3 -B
"""Steps: as in security.md, `init --ca-cert root.pem` writes signing requests, the company's intermediate signs them, and each member.pem is followed by it.
The credentials of voter-5 leak. `rotate prepare --ca-cert root.pem` would be refused with the advice to pass an intermediate alone, so the operator passes
the company's. After `finish`, a process starts with the leaked certificate and key, and public CA certificates.
Expected: `prepare` refuses the CA that signed the current certificates, or else that process receives no new event.
VARIANT=grandparent instead starts with an intermediate two levels below the root, and rotates to the usual chain file of another one.
CONTROL=1 rotates to another intermediate alone. It needs openssl."""
import json
import os
import shutil
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, run_required, signal_members, stop_members, wait_until

IS_GRANDPARENT = os.environ.get("VARIANT") == "grandparent"


def create_ca(name, issuer=None):
    run_required("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", 3000, "-subj", f"/CN={name}",
                 "-addext", "basicConstraints=critical,CA:TRUE", "-addext", "keyUsage=keyCertSign", "-keyout", f"{name}-key.pem", "-out", f"{name}.pem",
                 *(["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}-key.pem"] if issuer else []))


def read_certificates(*names):
    return "".join(Path(f"{name}.pem").read_text() for name in names)


def sign_requests(issuer, *intermediates):
    for directory in Path("quorlog-credentials/members").iterdir():
        certificate = run_required("openssl", "x509", "-req", "-in", directory / "member.csr", "-CA", f"{issuer}.pem", "-CAkey", f"{issuer}-key.pem",
                                   "-copy_extensions", "copy", "-days", 365)
        (directory / "member.pem").write_text(certificate + read_certificates(*intermediates))


def check_old_certificate_is_rejected():
    cluster = Cluster()
    for name, issuer in (("root", None), ("policy", "root"), ("first", "policy" if IS_GRANDPARENT else "root"), ("second", "root")):
        create_ca(name, issuer)
    run_required(QUORLOG, "init", "--voters", ",".join(voter.name for voter in cluster.voters), "--ca-cert", "first.pem" if IS_GRANDPARENT else "root.pem")
    sign_requests("first", *([] if IS_GRANDPARENT else ["first"]))
    for voter in cluster.voters:
        voter.flags = ["--credentials", f"quorlog-credentials/members/{voter.name}"]
        voter.start_process()
    admin_flags = ["--servers", cluster.servers, "--credentials", "quorlog-credentials/admin"]
    wait_until(lambda: run_command(QUORLOG, "append", "before", "--request-id", "before", *admin_flags).returncode == 0, "the first append")

    *remaining, leaked = cluster.voters
    stop_members([leaked], signal.SIGTERM)
    shutil.copytree(f"quorlog-credentials/members/{leaked.name}", "leaked")
    next_chain = ["second"] if IS_CONTROL else ["second", "root"] if IS_GRANDPARENT else ["first"]
    Path("next.pem").write_text(read_certificates(*next_chain))
    for step in (["prepare", "--ca-cert", "next.pem"], ["activate"], ["finish"]):
        result = run_command(QUORLOG, "credentials", "rotate", *step)
        if step[0] == "prepare" and "old certificates" in result.stderr:
            return "prepare refuses the CA"
        require(result.returncode == 0, f"`rotate {step[0]}` exited with {result.returncode}: {result.stderr}")
        if step[0] == "activate":
            sign_requests(next_chain[0])
        signal_members(remaining, signal.SIGHUP)
        time.sleep(2)
    time.sleep(3)
    run_required(QUORLOG, "append", "after", *admin_flags)

    additions = {"ca.pem": next_chain, "member.pem": ["first", "policy"] if IS_GRANDPARENT else []}
    for name, added in additions.items():
        Path("leaked", name).write_text(Path("leaked", name).read_text() + read_certificates(*added))
    leaked.flags = ["--credentials", "leaked"]
    leaked.start_process()
    time.sleep(10)
    stop_members([leaked], signal.SIGTERM)
    end_offset = json.loads(run_required(QUORLOG, "verify", "--json", leaked.data_directory))["end_offset"]
    expect(end_offset < 2, f"after `finish`, a voter with the old certificate and key replicated the log through offset {end_offset}")
    return "the old certificate is rejected"


run_case(check_old_certificate_is_rejected)
