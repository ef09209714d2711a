#!/usr/bin/env -S python3 -B
"""Steps: the admin token `ops` is created and revoked. The cluster is then recreated with the same credentials, so it does not list `ops`,
and refuses it. All voters are killed, and two are restarted. `ops` keeps sending one of them the request with which every `quorlog token`
command first lists its own token, while the others restart. This repeats up to four times. With CONTROL=1 the voters are not restarted.
Expected: members still refuse `ops` afterwards."""
import base64
import contextlib
import shutil
import threading
import time

from harness import IS_CONTROL, are_ready, expect, require, run_case, start_members, stop_members, wait_until
from lib_guards import NativeConnection, SecureCluster, send_http

TOKENS_CHANNEL, KIND_PUT, SIGNATURE_BYTES, ROUND_COUNT, SENDER_COUNT = 32, 2, 64, 4, 16


def send_own_record_until(stop, voter, token):
    encoded = base64.urlsafe_b64decode(token.removeprefix("qlt_") + "==")
    record = encoded[:1] + b"\0" + encoded[1:-SIGNATURE_BYTES]
    while not stop.is_set():
        with contextlib.suppress(OSError), contextlib.closing(NativeConnection(voter, token, channel=TOKENS_CHANNEL)) as connection:
            connection.socket.sendall(connection.encode_frame(KIND_PUT, record))
            connection.receive_frame()


def check_token_stays_refused():
    cluster = SecureCluster().start_until_ready()
    token = cluster.create_token("ops", "--scope", "admin")
    require(cluster.run_admin_command("token", "revoke", "ops").returncode == 0, "token revoke failed")
    stop_members(cluster.members)
    for voter in cluster.voters:
        shutil.rmtree(voter.data_directory)
        voter.replace_runtime_directory()
    cluster.has_started = False  # The operator creates a new cluster.
    gateway = cluster.start_until_ready().gateways[0]

    def send_append():
        return send_http(gateway, token, "POST", "/v1/events", b"data", {"Idempotency-Key": "by-ops"})[0]

    require(send_append() == 401, "the new cluster does not refuse ops")
    for round_number in range(1, ROUND_COUNT + 1):
        restarted, stop = [] if IS_CONTROL else cluster.voters, threading.Event()
        stop_members(restarted)
        start_members(restarted[:2])
        time.sleep(4)
        senders = [threading.Thread(target=send_own_record_until, args=(stop, cluster.voters[0], token), daemon=True) for _ in range(SENDER_COUNT)]
        for sender in senders:
            sender.start()
        start_members(restarted[2:])
        time.sleep(3)
        stop.set()
        wait_until(lambda: are_ready(cluster.members), "all members to be ready")
        status_code = send_append()
        expect(status_code not in (200, 201), f"after {round_number} restarts an append with ops got {status_code}, expected 401; "
                                              f"`token list` shows: {cluster.run_admin_command('token', 'list').stdout}")
    return f"ops was still refused after {ROUND_COUNT} rounds"


run_case(check_token_stays_refused)
