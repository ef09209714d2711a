#!/usr/bin/env -S python3 -B
"""Steps: as in "Replace a voter" in docs/operations.md, a replacement starts at a new address while the old voter runs. No packet is dropped.
Expected: `quorlog status` shows the replacement with the command that assigns it, and for 20 s no member advises checking the firewalls or the MTU."""
import re
import time

from harness import QUORLOG, Cluster, expect, list_warnings, poll_until, run_case, run_command, wait_until

SAMPLE_COUNT = 20


def check_replacement_is_shown():
    cluster = Cluster().start_until_ready()
    leader = cluster.find_leader()
    leader.append_events("before", 10)
    replacement = cluster.create_replacement(next(voter for voter in cluster.voters if voter is not leader))
    replacement.start_process()
    wait_until(replacement.get_status, "the replacement's /v1/status")
    remedy = f"quorlog voters assign {replacement.name} --address {replacement.address}"
    expect(poll_until(lambda: remedy in run_command(QUORLOG, "status", "--servers", leader.address).stdout, 15), f"`status` does not advise `{remedy}`")
    for _ in range(SAMPLE_COUNT):
        time.sleep(1)
        false_warnings = [warning for warning in list_warnings([*cluster.voters, replacement]) if re.search("firewall|MTU", warning)]
        expect(not false_warnings, f"on an intact network, the members warn {false_warnings}")
    return f"`status` shows the replacement, and none of {SAMPLE_COUNT} samples had a warning about the network"


run_case(check_replacement_is_shown)
