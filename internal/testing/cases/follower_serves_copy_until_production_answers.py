#!/usr/bin/env -S python3 -B
"""Steps: those of restarted_follower_changes_to_copy_that_has_its_cache, but the read arrives while the two production voters are still down.
Expected: the follower shows no event of the copy.
Control: the two voters keep running."""
from harness import run_case
from lib_minority_seed import check_follower_waits_for_production

run_case(check_follower_waits_for_production)
