#!/usr/bin/env -S python3 -B
"""Steps: a gateway starts while no voter runs, and a browser opens its dashboard. Needs chromium on PATH.
Expected: the page does not state "0 of 0" voters. With CONTROL=1 the voters run."""
import re

from harness import HTTP_PORT, IS_CONTROL, Cluster, expect, require, run_case, run_required, start_members, wait_until

BROWSER_FLAGS = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--disable-component-update", "--user-data-dir=browser"]


def check_voter_count_is_true():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.id = "1" * 20 + "0" * 12  # Creation replaces it.
    cluster.start_until_ready() if IS_CONTROL else start_members([gateway])
    wait_until(gateway.get_status, "the gateway to answer")
    page = run_required("chromium", *BROWSER_FLAGS, "--virtual-time-budget=3000", "--dump-dom", f"http://{gateway.ip}:{HTTP_PORT}/")
    text = " ".join(re.sub(r"<[^>]*>", " ", page).split())
    require(gateway.name in text, "the page did not load the status")
    expect("0 of 0 voters" not in text, "the page says: 0 of 0 voters")
    return "the page has no count of 0 of 0"


run_case(check_voter_count_is_true)
