#!/usr/bin/env -S python3 -B
"""Steps: those of gateway_joins_copy_while_production_is_unreachable, but the append arrives while the links to production are still down.
Expected: the gateway acknowledges no append that is absent from the production log.
Control: the links stay up."""
from harness import run_case
from lib_minority_seed import check_gateway_waits_for_production

run_case(check_gateway_waits_for_production)
