#!/usr/bin/env -S python3 -B
"""Steps: those of takeover_vouches_for_unrefuted_copy. The operator reads each status once, and answers only questions about another directory.
TRIGGER=restart (default): the process with the copy's directory is killed and restarted before it gets its --take-over.
TRIGGER=response: no process restarts. That voter is answered first, the connection breaks before the response, and the operator repeats the failed command last.
Random nonces decide whether the question changes, so the set-up repeats until it does.
Expected: the answer does not vouch for the directory's origin, so the payment keeps its offset. CONTROL=1 omits the restart or the broken connection."""
import os
import shutil
import signal
import socket
import threading
import time

from harness import (IS_CONTROL, NATIVE_PORT, QUORLOG, Cluster, allocate_ip, get_last_line, list_warnings, poll_until, require, run_case, run_command,
                     start_members, stop_members, wait_until)
from lib_known import copy_directory, cut_power

DIRECTORY_QUESTION, ORIGIN_QUESTION = "another data directory has run", "cannot confirm that its data directory is not from a copy"
TRIGGER = os.environ.get("TRIGGER", "restart")


def has_warning(voter, text):
    return any(text in warning for warning in list_warnings([voter]))


def start_proxy(voter):
    """Return the address of a proxy that closes a connection instead of forwarding a response once voter has logged an attestation."""
    listener = socket.create_server((allocate_ip(), NATIVE_PORT))

    def forward_bytes(source, destination, is_response):
        try:
            while data := source.recv(65536):
                time.sleep(0.05 * is_response)
                if is_response and not IS_CONTROL and "an operator attested" in voter.log_path.read_text():
                    break
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection((voter.ip, NATIVE_PORT))
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()
    threading.Thread(target=accept_connections, daemon=True).start()
    return f"{listener.getsockname()[0]}:{NATIVE_PORT}"


def send_takeover(servers, voter):
    result = run_command(QUORLOG, "recover", "--servers", servers, "--take-over", voter.name)
    print(result.returncode, get_last_line(result.stdout + result.stderr)[:130], flush=True)
    return result.stderr


def run_attempt(cluster, copy):
    """Return False if the attempt is inconclusive: the question did not change, or the takeover was applied and the cluster still waits."""
    acknowledged = cluster.start_until_ready().voters[0].append_events("common", 5)
    time.sleep(1)
    for original, copied in zip(cluster.voters, copy.voters):
        copy_directory(original.data_directory, copied.data_directory)  # The log is idle, so this equals an atomic snapshot.
    copy.start_until_ready().voters[0].append_events("load-test", 20)
    leader = cluster.find_leader()
    mistaken, *others = [voter for voter in cluster.voters if voter is not leader]
    for voter in others + others[1:2]:
        cut_power([voter])
        voter.ip = allocate_ip()
        voter.start_process()
        wait_until(lambda: voter.get_status().get("state") == "replica", f"{voter.name} to recover at its new address")
    stop_members(copy.voters, signal.SIGTERM)
    stop_members(others[1:])
    acknowledged |= leader.append_events("payment", 1)
    cut_power(cluster.voters)
    mistaken.data_directory = copy.voters[cluster.voters.index(mistaken)].data_directory
    shutil.rmtree(others[2].data_directory)
    start_members(cluster.voters)
    poll_until(lambda: all(has_warning(voter, DIRECTORY_QUESTION) for voter in cluster.voters), 4)
    asking = [voter for voter in [leader, *others] if has_warning(voter, DIRECTORY_QUESTION)]
    if not has_warning(mistaken, DIRECTORY_QUESTION):
        return False
    error = send_takeover(start_proxy(mistaken), mistaken) if TRIGGER == "response" else ""
    if "invalid_request" in error or "nothing was sent" in error:
        return False  # The operator does not repeat a refused command.
    for voter in asking:
        send_takeover(cluster.servers, voter)
    if not poll_until(lambda: has_warning(mistaken, ORIGIN_QUESTION), 3):
        return False
    if TRIGGER == "restart" and not IS_CONTROL:
        stop_members([mistaken])
        mistaken.start_process()
        time.sleep(3)
        if not has_warning(mistaken, ORIGIN_QUESTION):
            return False
    is_applied = (TRIGGER == "restart" or error) and not send_takeover(cluster.servers, mistaken)
    if is_resumed := poll_until(leader.is_ready, 6):
        leader.expect_events(acknowledged, "after true takeovers")
    return is_resumed or not is_applied


def check_payment_survives():
    for attempt in range(12):
        cluster = Cluster(f"production-{attempt}")
        if run_attempt(cluster, Cluster(f"copy-{attempt}")):
            return "the payment was not replaced"
        stop_members(cluster.voters)
        for name in (cluster.name, f"copy-{attempt}"):
            shutil.rmtree(name)
    require(False, "all 12 attempts were inconclusive")


run_case(check_payment_survives)
