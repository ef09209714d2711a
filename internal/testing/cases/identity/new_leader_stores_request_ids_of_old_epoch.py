#!/usr/bin/env -S python3 -B
"""Steps: those of paused_gateway_stores_request_ids_of_old_epoch, and the leader is killed before the gateway continues.
Expected: the new leader stores no record of the old epoch after that of the new one. With CONTROL=1 the gateway is killed instead."""
from harness import run_case
from lib_old_epoch import check_old_epoch_is_fenced

run_case(lambda: check_old_epoch_is_fenced(has_request_ids=True, changes_leader=True))
