#!/usr/bin/env -S python3 -B
"""Steps: a token with only the scope read, a topic limit and a cursor prefix creates 6,000 cursors. Their valid names have 251 bytes,
mostly `<`, and use under half of the 4 MiB quota. The operator runs `quorlog status`, `cursors` and `cursors prune`. Then two voters
are lost and a third reboots, so the cluster waits, and the operator runs `quorlog recover --attest-not-restored`.
With CONTROL=1 the names have `x` in place of `<`.
Expected: either the cursors are refused, or the commands work and appends resume after the attestation."""
import time

from harness import IS_CONTROL, expect, get_last_line, poll_until, require, run_case, stop_members, wait_until
from lib_guards import SecureCluster, create_cursors, send_http

CURSOR_COUNT = 6000


def format_cursor_name(index):
    letters = "".join("ghijklmnopqrstuvwxyz"[index // 20 ** position % 20] for position in range(4))
    return f"reader/{letters}" + ("x" if IS_CONTROL else "<") * 240


def check_operator_commands():
    cluster = SecureCluster().start_until_ready()
    gateway, failures = cluster.gateways[0], []
    wait_until(lambda: gateway.get_status().get("feature_level", 0) >= 2, "feature level 2")
    token = cluster.create_token("reader", "--scope", "read", "--topics", "scans", "--cursor-prefix", "reader/")
    problems = create_cursors(gateway, token, [format_cursor_name(index) for index in range(CURSOR_COUNT)])

    def try_append(request_id):
        return send_http(gateway, cluster.admin_token, "POST", "/v1/events", b"data", {"Idempotency-Key": request_id})[0] in (200, 201)

    def run_checked_command(*arguments):
        """Repeat the command, which gives each voter only 2 s for a status with all these cursors."""
        deadline = time.monotonic() + 60
        while (result := cluster.run_admin_command(*arguments)).returncode and time.monotonic() < deadline:
            time.sleep(1)
        if result.returncode:
            failures.append(f"`{' '.join(arguments)}` exited with {result.returncode} ({get_last_line(result.stderr)[:90]})")

    require(try_append("before"), "the cluster refused an append before the fault")
    for arguments in (["status"], ["cursors"], ["cursors", "prune", "end"]):
        run_checked_command(*arguments)
    leader = cluster.find_leader()
    rebooted, *lost = [voter for voter in cluster.voters if voter is not leader][:3]
    stop_members(lost)
    require(poll_until(lambda: try_append("with-three-voters"), 60), "three voters refused an append")
    rebooted.process.terminate()
    rebooted.process.wait(60)
    rebooted.replace_runtime_directory()
    rebooted.start_process()
    wait_until(lambda: rebooted.get_status().get("accepted_attestation"), f"{rebooted.name} to wait for an attestation")
    time.sleep(4)  # A restarted member holds admin requests for its first 3 s.
    run_checked_command("recover", "--attest-not-restored")
    if not poll_until(lambda: try_append("after"), 60):
        failures.append("appends did not resume within 60 s of the attestation")
    expect(not failures, f"with {CURSOR_COUNT - len(problems)} accepted cursors: {'; '.join(failures)}")
    return f"all commands worked with {CURSOR_COUNT - len(problems)} accepted cursors, and appends resumed"


run_case(check_operator_commands)
