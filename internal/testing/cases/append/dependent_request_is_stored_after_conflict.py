#!/usr/bin/env -S python3 -B
"""Steps: worker A has stored a settlement. Worker B pipelines two requests on one connection: a settlement with the same request ID and other data, and a payout
whose `after` names that ID. B's settlement gets request_id_conflict.
Expected, as within one request: B's payout is not stored, because the append that it depends on was refused.
B then sends the payout behind a line with expect_stored, which must refuse it too, and A's payout is stored that way.
Control: B sends both lines in one request."""
import json
import re
import socket

from harness import HTTP_PORT, IS_CONTROL, Cluster, expect, require, run_case


def encode_request(server, *lines):
    body = "".join(json.dumps(line) + "\n" for line in lines)
    return f"POST /v1/appends HTTP/1.1\r\nHost: {server.ip}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def check_dependent_is_refused():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    require(gateway.try_append(10, "settle", b"by A"), "A's settlement failed")
    events = [{"data_text": "by B"}]
    lines = [{"request_id": "settle", "events": events}, {"request_id": "payout-B", "after": "settle", "events": events}]
    with socket.create_connection((gateway.ip, HTTP_PORT), timeout=10) as connection:
        connection.sendall(encode_request(gateway, *lines) if IS_CONTROL else b"".join(encode_request(gateway, line) for line in lines))
        responses = b""
        while len(re.findall(rb'"(offset|code)":', responses)) < 2 and (received := connection.recv(65536)):
            responses += received
    require(b"request_id_conflict" in responses, f"B's settlement got no conflict: {responses}")
    stored = list(gateway.read_request_ids().values())
    expect(stored == ["settle"], f"B's settlement got request_id_conflict, but the log holds {stored}")
    for worker in "BA":
        settlement = {"request_id": "settle", "expect_stored": True, "events": [{"data_text": f"by {worker}"}]}
        gateway.send_request("/v1/appends", "\n".join(map(json.dumps, [settlement, lines[1] | {"request_id": f"payout-{worker}"}])).encode())
    stored = list(gateway.read_request_ids().values())
    expect(stored == ["settle", "payout-A"], f"after both workers used expect_stored, the log holds {stored}")
    return "only the payout of the worker whose settlement is stored was stored"


run_case(check_dependent_is_refused)
