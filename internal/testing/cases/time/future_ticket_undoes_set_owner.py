#!/usr/bin/env -S python3 -B
"""Steps: the token `contractor`, with only the scope read, owns the cursor `invoices` and keeps saving it over the native protocol. The base
index of its tickets is 2^62, which the cluster never issued. An admin runs `quorlog cursors set-owner invoices billing`, five times.
With CONTROL=1 the tickets are zeros, which leaves them to the server.
Expected: once `set-owner` has succeeded, the cursor belongs to `billing`, and `contractor` can neither move it nor change its owner."""
import json
import random
import struct
import threading
import time

from harness import IS_CONTROL, expect, require, run_case, wait_until
from lib_guards import KIND_WRITE_CURSOR, NativeConnection, SecureCluster, encode_bytes, encode_uvarint, send_http

ROUND_COUNT, WRITER_COUNT = 5, 8


def save_cursor_until(stop, member, token):
    connection = NativeConnection(member, token)
    while not stop.is_set():
        ticket = bytes(9) if IS_CONTROL else struct.pack("<Q", random.getrandbits(64)) + encode_uvarint(2 ** 62)
        connection.send_request(KIND_WRITE_CURSOR, encode_bytes("invoices") + encode_uvarint(0) + b"\0" + ticket + b"\0")
        time.sleep(0.02 if IS_CONTROL else 0)  # Valid tickets conflict with one another, and would delay the admin.


def check_owner_changes():
    cluster = SecureCluster().start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: gateway.get_status().get("feature_level", 0) >= 2, "feature level 2 or higher")
    token = cluster.create_token("contractor", "--scope", "read")

    def get_owner():
        return json.loads(send_http(gateway, cluster.admin_token, "GET", "/v1/cursors/invoices")[1]).get("owner")

    def set_owner(owner):
        return cluster.run_admin_command("cursors", "set-owner", "invoices", owner).returncode == 0

    require(send_http(gateway, token, "PUT", "/v1/cursors/invoices?if_version=any", '{"next_offset": 0}')[0] == 200, "contractor cannot create the cursor")
    owners = []
    for _ in range(ROUND_COUNT):
        require(set_owner("contractor"), "set-owner failed without writers")
        stop = threading.Event()
        writers = [threading.Thread(target=save_cursor_until, args=(stop, gateway, token), daemon=True) for _ in range(WRITER_COUNT)]
        for writer in writers:
            writer.start()
        time.sleep(0.5)
        has_succeeded = set_owner("billing")
        time.sleep(1)
        stop.set()
        for writer in writers:
            writer.join()
        owners += [get_owner()] if has_succeeded else []
    require(owners, "set-owner never succeeded beside the writers")
    expect(set(owners) == {"billing"}, f"after {len(owners)} successful runs of `set-owner invoices billing` the owners were {owners}")
    return f"the owner was billing after each of {len(owners)} successful runs of set-owner"


run_case(check_owner_changes)
