#!/usr/bin/env -S python3 -B
"""Steps: in a secure cluster, an admin calls kafkajs's `admin.resetOffsets`, which commits -1, for a group that has an owner.
Expected: the call succeeds within 30 s, and Kafka clients then find no committed offset.
With CONTROL=1, the admin uses `admin.setOffsets` with the latest offset."""
from pathlib import Path

from harness import IS_CONTROL, expect, run_case
from lib_group_owner import reset_owned_group
from lib_kafka import read_lines


def check_reset_completes():
    results, _ = reset_owned_group()
    errors = [line[:400] for line in Path("client.log").read_text().splitlines() if '"ERROR"' in line]
    expect(results[1] == "success", f"the call ended with {results[1]}; kafkajs logged {errors[:1]}")
    offsets = read_lines("client.log", "offset")
    expect(offsets == ["3" if IS_CONTROL else "-1"], f"the committed offsets are {offsets}")
    return f"the call ended with {results[1]}"


run_case(check_reset_completes)
