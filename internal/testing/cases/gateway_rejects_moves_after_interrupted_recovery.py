#!/usr/bin/env -S python3 -B
"""Steps: as in gateway_rejects_moves_after_one_voter_was_down, but voter-5 is killed once during its recovery, and starts again. voter-4 stays verified.
Expected (hang-162): the gateway follows the two voters that are still in its --join. With CONTROL=1 voter-5 stays up during the first moves."""
from harness import run_case
from lib_missed_moves import check_gateway_rejoins

run_case(lambda: check_gateway_rejoins(do_all_voters_reboot=False, is_recovery_interrupted=True))
