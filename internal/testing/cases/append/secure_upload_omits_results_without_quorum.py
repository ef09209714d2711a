#!/usr/bin/env -S python3 -B
"""Steps: in a cluster with credentials, three voters are paused, and a complete upload of 3,000 lines goes to a gateway at once.
With CONTROL=1, the cluster has no credentials.
Expected: the response is not 200, or it has one receipt or error for each line."""
import json
import signal
import ssl
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_required, signal_members, wait_until

LINE_COUNT = 3000


def check_each_line_has_a_result():
    cluster, headers = Cluster(), {}
    gateway = cluster.add_member("gateway")
    if not IS_CONTROL:
        run_required(QUORLOG, "init", "--dir", "credentials", "--voters", ",".join(voter.name for voter in cluster.voters), "--gateways", gateway.name)
        context = ssl.create_default_context(cafile="credentials/admin/ca.pem")
        context.check_hostname = False
        headers = {"Authorization": "Bearer " + Path("credentials/admin/token").read_text().strip()}
        for member in cluster.members:
            member.flags, member.tls_context = ["--credentials", f"credentials/members/{member.name}"], context
    cluster.start_until_ready()
    wait_until(lambda: gateway.send_request("/v1/events", b"x", headers | {"Idempotency-Key": "before"})[0] in (200, 201), "an append")
    signal_members(cluster.voters[:3], signal.SIGSTOP)
    connection = gateway.create_connection(40)
    connection.request("POST", "/v1/appends", "".join(json.dumps({"request_id": f"scan-{index}", "events": [{"data_text": "x"}]}) + "\n" for index in range(LINE_COUNT)), headers)
    response = connection.getresponse()
    results = response.read().splitlines()
    require(results, "the response is empty")
    expect(response.status != 200 or len(results) == LINE_COUNT, f"status 200 with {len(results)} results for {LINE_COUNT} lines; the last is {results[-1]}")
    return f"status {response.status} with {len(results)} results"


run_case(check_each_line_has_a_result)
