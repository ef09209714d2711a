#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer sends 2,000 records to one partition, and the response is lost. All voters are stopped and started.
An overlapping `send` of one record then takes their first sequence. The stored batch ends beyond the 1,024 sequences that the gateway looks up.
Expected: no record is stored twice.
With CONTROL=1, the first `send` has 1,000 records."""
import signal

from harness import run_case, start_members, stop_members
from lib_kafkajs_overlap import check_overlap_after_fault


def restart_voters(cluster):
    stop_members(cluster.voters, signal.SIGTERM)
    start_members(cluster.voters)


run_case(lambda: check_overlap_after_fault(restart_voters))
