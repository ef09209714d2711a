#!/usr/bin/env -S python3 -B
"""Steps: the librdkafka group billing-2027 subscribes to an empty topic, and its consumer is paused within its session. The topic gets 5 records, and a retention is set.
Expected (docs/trim.md, Cursors): the retention stops at the group, which then reads all 5 records.
With CONTROL=1 the group is named billing."""
from harness import IS_CONTROL, run_case
from lib_uncommitted_group import check_paused_group_reads_all


def check_group_loses_nothing():
    check_paused_group_reads_all("billing" if IS_CONTROL else "billing-2027", is_paused=True)
    return "the group read all records"


run_case(check_group_loses_nothing)
