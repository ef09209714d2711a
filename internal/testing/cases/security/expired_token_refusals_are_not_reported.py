#!/usr/bin/env -S python3 -B
"""Steps: a depot appends through a gateway with a token that is valid for 12 s. After its expiry, the depot sends 200 appends, and each gets 401.
Expected: the gateway warns before the expiry. Afterwards it counts every refusal, warns, and logs one line."""
import re

from harness import expect, poll_until, require, run_case, wait_until
from lib_guards import SecureCluster, send_http

APPEND_COUNT = 200


def check_refusals_are_reported():
    cluster = SecureCluster().start_until_ready()
    gateway = cluster.gateways[0]
    token = cluster.create_token("depot-7", "--scope", "append", "--valid-for", "12s")

    def send_append():
        return send_http(gateway, token, "POST", "/v1/events", b"scan", {"Idempotency-Key": "scan"})[0]

    def fetch_text(path):
        return send_http(gateway, cluster.admin_token, "GET", path)[1].decode()

    def count_refusals():
        return sum(map(int, re.findall(r'quorlog_token_refusals_total{reason="expired"} (\d+)', fetch_text("/metrics"))))

    require(send_append() == 201, "the first append did not get 201")
    expect(poll_until(lambda: re.search("expire soon: .*depot-7", fetch_text("/v1/status")), 15), "the status had no notice of the expiry")
    wait_until(lambda: send_append() == 401, "the token to expire")
    previous_count = count_refusals()
    require({send_append() for _ in range(APPEND_COUNT)} == {401}, "an append with the expired token did not get 401")
    added_count = count_refusals() - previous_count
    expect(added_count == APPEND_COUNT, f"the metric rose by {added_count}, expected {APPEND_COUNT}")
    expect(re.search("have expired: .*depot-7", fetch_text("/v1/status")), "the status has no warning about the expired token")
    expect(re.search("have expired: .*depot-7", cluster.run_admin_command("status").stdout), "`quorlog status` does not show the gateway's warning")
    lines = [line for line in gateway.log_path.read_text().splitlines() if "depot-7" in line]
    expect(len(lines) == 1 and "expired" in lines[0], f"the log has the lines {lines} about the token, expected one")
    return lines[0]


run_case(check_refusals_are_reported)
