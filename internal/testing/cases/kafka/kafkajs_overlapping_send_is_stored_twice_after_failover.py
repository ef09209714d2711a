#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kafkajs producer sends 2,000 records to one partition, and the response is lost. The leader is killed.
An overlapping `send` of one record then takes their first sequence. The stored batch ends beyond the 1,024 sequences that the gateway looks up.
Expected: no record is stored twice.
With CONTROL=1, the first `send` has 1,000 records."""
from harness import run_case, stop_members
from lib_kafkajs_overlap import check_overlap_after_fault

run_case(lambda: check_overlap_after_fault(lambda cluster: stop_members([cluster.find_leader()])))
