#!/usr/bin/env -S python3 -B
"""Steps: those of restarted_follower_changes_to_copy_that_has_its_cache, but the read arrives while the two production voters are still down.
Expected: the follower shows no event of the copy.
Control: the two voters keep running."""
from harness import expect, poll_until, run_case
from lib_known import read_page
from lib_minority_seed import restart_follower_beside_copy


def check_follower_waits_for_production():
    _, follower, acknowledged = restart_follower_beside_copy()
    shown = poll_until(lambda: read_page(follower, "from=10&limit=10"), 15) or {}
    expect(shown.items() <= acknowledged.items(), f"the follower shows {shown.get(10)} at offset 10, expected {acknowledged[10]}")
    return f"the follower returned {len(shown)} production events"


run_case(check_follower_waits_for_production)
