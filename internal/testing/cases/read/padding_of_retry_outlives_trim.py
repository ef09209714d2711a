#!/usr/bin/env -S python3 -B
"""Steps: an event is stored, and retried 60 times among new events through a gateway on another host. The log is trimmed past the event.
Expected: no page of a read has its bytes any more.
With CONTROL=1, the event is not retried."""
import base64
import json
import os

from harness import IS_CONTROL, expect, require, run_case, use_remote_ips, wait_until
from lib_guards import KIND_PAGE, KIND_READ, NativeConnection, SecureCluster, encode_uvarint, send_http

ROUND_COUNT, ROUND_EVENT_COUNT = 60, 200


def create_line(request_id, data):
    """The zeros make zstd worthwhile, and leaves data as one literal."""
    return json.dumps({"request_id": request_id, "events": [{"topic": "scans", "data_base64": base64.b64encode(data + bytes(256)).decode()}]}) + "\n"


def check_trimmed_bytes_are_gone():
    use_remote_ips()
    cluster = SecureCluster().start_until_ready()
    gateway, secret = cluster.gateways[0], os.urandom(128)
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")

    def append_lines(lines):
        status_code, body = send_http(gateway, cluster.admin_token, "POST", "/v1/appends", "".join(lines).encode(), timeout_seconds=120)[:2]
        require(status_code == 200 and body.count(b'"offset"') == len(lines), f"POST /v1/appends: {status_code} {body[-300:]}")

    append_lines([create_line("erased", secret)])
    for round_index in range(ROUND_COUNT):
        lines = [create_line(f"scan-{round_index}-{index}", os.urandom(128)) for index in range(ROUND_EVENT_COUNT)]
        if not IS_CONTROL:
            lines.insert(20 + 3 * round_index, create_line("erased", secret))
        append_lines(lines)
    result = cluster.run_admin_command("trim", "--before", 1, "--json")
    require(result.returncode == 0 and json.loads(result.stdout)["start_offset"] == 1, f"the trim printed {result.stdout} {result.stderr}")
    connection = NativeConnection(gateway, cluster.admin_token)
    for offset in range(1, ROUND_COUNT * ROUND_EVENT_COUNT, ROUND_EVENT_COUNT):
        kind, page = connection.send_request(KIND_READ, encode_uvarint(offset) + b"\0" + encode_uvarint(ROUND_EVENT_COUNT) + b"\0\1\0")
        require(kind == KIND_PAGE, f"the read got the reply {kind}: {page[:200]}")
        expect(secret not in page, f"after the trim, the page from offset {offset} has the bytes of the event at offset 0")
    return "no page has the trimmed event's bytes"


run_case(check_trimmed_bytes_are_gone)
