#!/usr/bin/env -S python3 -B
"""Steps: a company has a root, a policy CA below it, and an issuing CA below that. `init` gets the issuing CA alone.
The operator rotates to the root, with its key. CONTROL=1 rotates to another intermediate of the root.
Expected: `prepare` refuses the CA, or a member's old certificate has no valid chain to the final ca.pem. It needs openssl."""
import shutil

from harness import IS_CONTROL, QUORLOG, expect, run_case, run_command, run_required


def check_old_certificate_is_invalid():
    flags = {}
    for name, issuer in (("root", None), ("policy", "root"), ("first", "policy"), ("second", "root")):
        run_required("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem",
                     *(["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []))
        flags[name] = ["--ca-cert", f"{name}.pem", "--ca-key", f"{name}.key"]
    run_required(QUORLOG, "init", "--voters", "a", *flags["first"])
    shutil.copy("quorlog-credentials/members/a/member.pem", "leaked.pem")
    if "old certificates" in run_command(QUORLOG, "credentials", "rotate", "prepare", *flags["second" if IS_CONTROL else "root"]).stderr:
        return "prepare refuses the CA"
    for step in ("activate", "finish"):
        run_required(QUORLOG, "credentials", "rotate", step)
    result = run_command("openssl", "verify", "-partial_chain", "-CAfile", "quorlog-credentials/admin/ca.pem", "-untrusted", "first.pem", "-untrusted", "policy.pem", "leaked.pem")
    expect(result.returncode != 0, "after `finish`, the old certificate is valid under ca.pem")
    return "the old certificate is invalid"


run_case(check_old_certificate_is_invalid)
