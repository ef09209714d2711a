#!/usr/bin/env -S python3 -B
"""Steps: a second process takes a running voter's name with `recover --take-over`, and the original retires. Its status says that it accepts
a takeover. The operator decides to keep the original, and runs `quorlog recover --servers ORIGINAL_ADDRESS --take-over NAME`.
Expected (docs/cli.md "recover", G34): "while two processes have one name, give the address of the one that is to keep it in --servers",
so the command sends the attestation and exits with 0.
CONTROL=1 stops the second process before that command."""
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, run_case, run_command, run_required, stop_members, wait_until


def wait_until_accepting_takeover(voter):
    wait_until(lambda: voter.get_status().get("accepted_attestation") == "takeover", f"{voter.ip} to accept a takeover")


def check_takeover_reaches_named_process():
    cluster = Cluster().start_until_ready()
    leader = cluster.find_leader()
    leader.append_events("event", 10)
    original = next(voter for voter in reversed(cluster.voters) if voter is not leader)
    replacement = cluster.create_replacement(original)
    replacement.start_process()
    wait_until_accepting_takeover(replacement)
    run_required(QUORLOG, "recover", "--servers", replacement.address, "--take-over", original.name)
    wait_until(replacement.is_ready, "the replacement to be ready")
    wait_until_accepting_takeover(original)
    time.sleep(3)  # Lets gossip spread the replacement's address.

    if IS_CONTROL:
        stop_members([replacement], signal.SIGTERM)
    result = run_command(QUORLOG, "recover", "--servers", original.address, "--take-over", original.name)
    expect(result.returncode == 0, f"recover exited with {result.returncode}: {get_last_line(result.stderr)}")
    return "the original accepted the attestation"


run_case(check_takeover_reaches_named_process)
