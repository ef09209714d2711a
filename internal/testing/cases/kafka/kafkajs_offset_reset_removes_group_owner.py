#!/usr/bin/env -S python3 -B
"""Steps: in a secure cluster, the token `billing` commits an offset of its Kafka group, and so owns the group. An admin skips the group's backlog with
kafkajs's `admin.resetOffsets`, which commits -1. Another application's token then commits an offset for the same group.
Expected: an admin who moves a cursor does not change its owner, so the other token is refused.
With CONTROL=1, the admin uses `admin.setOffsets` with the latest offset."""
from harness import expect, run_case
from lib_group_owner import reset_owned_group


def check_group_keeps_its_owner():
    results, cursors = reset_owned_group()
    expect(results[2] != "success" and "billing" in cursors, f"the results of billing, the admin and analytics are {results}; the cursors are: {cursors}")
    return f"billing still owns the group; the results are {results}"


run_case(check_group_keeps_its_owner)
