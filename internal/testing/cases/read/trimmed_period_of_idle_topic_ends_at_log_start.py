#!/usr/bin/env -S python3 -B
"""Steps: the log has a payment, and 5 scans before and 5 after a time T. A trim removes those, and leaves one later scan. A reader of payments continues from offset 1 until T.
Expected (docs/api.md, End times): "with any filter its next_offset skips no event of the next period", whose reader must learn of its loss.
With CONTROL=1 the trim removes only the payment."""
import datetime
import json

from harness import IS_CONTROL, expect, run_case, wait_until
from lib_kafka import append_lines, create_cluster, run_cli


def check_period_end():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    gateway = cluster.gateways[0]
    wait_until(lambda: all(member.get_status().get("feature_level", 0) >= 5 for member in cluster.members), "feature level 5")
    append_lines(cluster, "payments", [0])
    append_lines(cluster, "scans", range(5))
    until = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    append_lines(cluster, "scans", range(5))
    append_lines(cluster, "scans", [0])
    run_cli(cluster, "trim", "--before", 1 if IS_CONTROL else 11)
    status_code, body = gateway.send_request(f"/v1/events?topic=payments&from=1&until={until}")
    summary = f"the period ends at offset 6, and the read got {status_code} {body}"
    expect(status_code == 410 or json.loads(body)["next_offset"] <= 6, summary)
    return summary


run_case(check_period_end)
