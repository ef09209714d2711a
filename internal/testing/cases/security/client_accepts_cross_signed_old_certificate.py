#!/usr/bin/env -S python3 -B
"""Steps: the operator rotates from one CA of its own to another, which has cross-signed the first. A server then presents a voter's old certificate and the cross-signed one.
`quorlog status` connects to it with the final ca.pem.
Expected: the command refuses the certificate, as members do, and so does not send its token.
With CONTROL=1, the server lacks the cross-signed certificate. It needs openssl."""
import contextlib
import shutil
import socket
import ssl
import threading
from pathlib import Path

from harness import IS_CONTROL, NATIVE_PORT, QUORLOG, allocate_ip, expect, run_case, run_required, start_process, wait_until


def check_old_certificate_is_refused():
    for name in ("old", "new"):
        run_required("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem")
    cross_signed = run_required("openssl", "req", "-x509", "-key", "old.key", "-subj", "/CN=old", "-CA", "new.pem", "-CAkey", "new.key")
    run_required(QUORLOG, "init", "--voters", "a", "--ca-cert", "old.pem", "--ca-key", "old.key")
    Path("stale.pem").write_text(Path("quorlog-credentials/members/a/member.pem").read_text() + ("" if IS_CONTROL else cross_signed))
    shutil.copy("quorlog-credentials/members/a/member-key.pem", "stale.key")
    run_required(QUORLOG, "credentials", "rotate", "prepare", "--ca-cert", "new.pem", "--ca-key", "new.key")
    for step in ("activate", "finish"):
        run_required(QUORLOG, "credentials", "rotate", step)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("stale.pem", "stale.key")
    ip, results = allocate_ip(), []
    listener = socket.create_server((ip, NATIVE_PORT))

    def serve_connections():
        while True:
            with contextlib.suppress(OSError):
                try:
                    with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
                        results.append(connection.recv(1 << 16))
                except ssl.SSLError as error:
                    results.append(str(error).encode())

    threading.Thread(target=serve_connections, daemon=True).start()
    start_process("status.log", QUORLOG, "status", "--servers", f"{ip}:{NATIVE_PORT}", "--credentials", "quorlog-credentials/admin", "--timeout", "120s")
    result = wait_until(lambda: next((result for result in results if b"QLOG" in result or b"ALERT" in result), None), "a hello or a TLS alert")
    expect(b"QLOG" not in result, "after `finish`, the command accepted the old certificate, and sent its hello")
    return f"the command refused the old certificate: {result.decode()}"


run_case(check_old_certificate_is_refused)
