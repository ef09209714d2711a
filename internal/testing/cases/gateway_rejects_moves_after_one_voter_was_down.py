#!/usr/bin/env -S python3 -B
"""Steps: voter-5 is down while three voters move one at a time, and returns after a reboot. The gateway restarts with the current addresses in --join.
Later, while the gateway is cut off, those three move again one at a time, and the two others reboot one at a time. The links return.
Expected (hang-111): the gateway follows the two voters that are still in its --join. With CONTROL=1 voter-5 stays up during the first moves."""
from harness import run_case
from lib_missed_moves import check_gateway_rejoins

run_case(lambda: check_gateway_rejoins(do_all_voters_reboot=False))
