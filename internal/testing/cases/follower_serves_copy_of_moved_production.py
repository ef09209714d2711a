#!/usr/bin/env -S python3 -B
"""Steps: those of follower_serves_copy_until_production_answers, but production's voters have moved since the copy was taken, so the copy knows none of their addresses.
Expected: the follower shows no event of the copy. Control: the two voters keep running."""
from harness import run_case
from lib_minority_seed import check_follower_waits_for_production

run_case(lambda: check_follower_waits_for_production(moves_production=True))
