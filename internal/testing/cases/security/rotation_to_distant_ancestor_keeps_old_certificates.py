#!/usr/bin/env -S python3 -B
"""Steps: a company has a root, a policy CA below it, and an issuing CA below that. `init` gets the issuing CA alone.
The operator rotates to the root, with its key.
Expected: `prepare` asks for the old CA's chain, and with it refuses the root. After a rotation to the other intermediate,
a member's old certificate has no valid chain to the final ca.pem. It needs openssl."""
import shutil
from pathlib import Path

from harness import QUORLOG, expect, run_case, run_command, run_required


def check_old_certificate_is_invalid():
    flags = {}
    for name, issuer in (("root", None), ("policy", "root"), ("first", "policy"), ("second", "root")):
        run_required("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem",
                     *(["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []))
        flags[name] = ["--ca-cert", f"{name}.pem", "--ca-key", f"{name}.key"]
    run_required(QUORLOG, "init", "--voters", "a", *flags["first"])
    shutil.copy("quorlog-credentials/members/a/member.pem", "leaked.pem")
    Path("chain.pem").write_text(Path("policy.pem").read_text() + Path("root.pem").read_text())
    for chain_flags, expected in (([], "--old-ca-chain FILE"), (["--old-ca-chain", "chain.pem"], "old certificates would be valid")):
        result = run_command(QUORLOG, "credentials", "rotate", "prepare", *flags["root"], *chain_flags)
        expect(result.returncode and expected in result.stderr, f"`prepare` with the root and {chain_flags} exited with {result.returncode}: {result.stderr}")
    run_required(QUORLOG, "credentials", "rotate", "prepare", *flags["second"], "--old-ca-chain", "chain.pem")
    for step in ("activate", "finish"):
        run_required(QUORLOG, "credentials", "rotate", step)
    result = run_command("openssl", "verify", "-partial_chain", "-CAfile", "quorlog-credentials/admin/ca.pem", "-untrusted", "first.pem", "-untrusted", "policy.pem", "leaked.pem")
    expect(result.returncode != 0, "after `finish`, the old certificate is valid under ca.pem")
    return "the old certificate is invalid"


run_case(check_old_certificate_is_invalid)
