#!/usr/bin/env -S python3 -B
"""Steps: in a secure cluster, an admin calls kafkajs's `admin.resetOffsets`, which commits -1, for a group that has an owner.
Expected: the call returns or fails within 8 s.
With CONTROL=1, the admin uses `admin.setOffsets` with the latest offset."""
from pathlib import Path

from harness import expect, run_case
from lib_group_owner import reset_owned_group


def check_reset_completes():
    results, _ = reset_owned_group()
    errors = [line[:400] for line in Path("client.log").read_text().splitlines() if '"ERROR"' in line]
    expect(results[1] != "timeout", f"the call neither returned nor failed within 8 s; kafkajs logged {errors[:1]}")
    return f"the call ended with {results[1]}"


run_case(check_reset_completes)
