#!/usr/bin/env -S python3 -B
"""Steps: those of gateway_started_without_leader_rejects_moved_voters, but four voters are in --join and move.
Expected: the voter that the gateway still reaches tells it of the leader, and it appends. Control: the gateway starts before the outage."""
from harness import run_case
from lib_outdated_seeds import check_gateway_follows_moved_voters

run_case(lambda: check_gateway_follows_moved_voters(4))
