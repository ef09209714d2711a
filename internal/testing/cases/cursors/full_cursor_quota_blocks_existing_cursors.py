#!/usr/bin/env -S python3 -B
"""Steps: `billing` saves 256 cursors at offset 100. Another application creates cursors until the cluster's quota of 4 MiB refuses one.
`billing` then advances each of its existing cursors to offset 200. With CONTROL=1 the other application stops at 90% of the quota.
Expected: at the limit new cursors get `too_large`, and existing ones keep working (docs/api.md, Cursor limits)."""
import json

from harness import IS_CONTROL, Cluster, expect, require, run_case, wait_until
from lib_guards import create_cursors, format_group_cursor_name, send_http

BILLING_NAMES = [f"billing@payments:{partition}" for partition in range(256)]


def save_cursor(member, name, next_offset):
    return send_http(member, "", "PUT", f"/v1/cursors/{name}?if_version=any", json.dumps({"next_offset": next_offset}))


def check_existing_cursors_advance():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    wait_until(lambda: gateway.get_status().get("feature_level", 0) >= 2, "feature level 2 or higher")
    gateway.append_events("payment", 200)
    require(not create_cursors(gateway, "", BILLING_NAMES, 100), "the cursors of billing were refused")
    problems = create_cursors(gateway, "", [format_group_cursor_name(index) for index in range(43_000 if IS_CONTROL else 50_000)], 100)
    require(IS_CONTROL or any(b"too_large" in problem for problem in problems), "the quota refused no cursor")
    refusals = [response for response in (save_cursor(gateway, name, 200) for name in BILLING_NAMES) if response[0] != 200]
    expect(not refusals, f"{len(refusals)} of {len(BILLING_NAMES)} existing cursors cannot advance from 100 to 200: {refusals[:1]}")
    return f"all {len(BILLING_NAMES)} existing cursors advanced, after {len(problems)} new ones were refused"


run_case(check_existing_cursors_advance)
