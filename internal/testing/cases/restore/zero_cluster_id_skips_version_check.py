#!/usr/bin/env -S python3 -B
"""Steps: a restored cluster gets an HTTP append with an expected version above 0, and a `cluster_id` of 32 zeros, as from a writer whose ID is still unset.
With CONTROL=1 the append has no `cluster_id`.
Expected (docs/conditions.md): the append does not name the cluster, so it is refused."""
import signal

from harness import IS_CONTROL, expect, run_case, stop_members
from lib_lost_events import fail_over, run_cli, start_old_cluster


def check_zero_id_is_refused():
    old_cluster = start_old_cluster()
    run_cli(old_cluster, "topics", "create", "payments", "--versioned")
    run_cli(old_cluster, "append", "--topic", "payments", "--key", "P-1", "--expected-version", 0, "paid")
    old_cluster.wait_until_archived(1)
    stop_members(old_cluster.voters, signal.SIGTERM)
    path = "/v1/events?topic=payments&key=P-1&expected_version=1" + ("" if IS_CONTROL else f"&cluster_id={'0' * 32}")
    status_code, body = fail_over(old_cluster).voters[0].send_request(path, b"refunded", {"Idempotency-Key": "refund"})
    expect(status_code in (400, 409), f"POST {path} got {status_code} {body!r}, expected 400 or 409")
    return f"the append got {status_code}"


run_case(check_zero_id_is_refused)
