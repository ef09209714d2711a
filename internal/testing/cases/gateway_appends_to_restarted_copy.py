#!/usr/bin/env -S python3 -B
"""Steps: those of gateway_appends_to_copy_until_production_answers, but the copy's voters have been killed and restarted.
Expected: the gateway acknowledges no append that is absent from the production log. Control: the links stay up."""
from harness import run_case
from lib_minority_seed import check_gateway_waits_for_production

run_case(lambda: check_gateway_waits_for_production(restarts_copy=True))
