#!/usr/bin/env -S python3 -B
"""Steps: those of paused_gateway_stores_kafka_batch_of_old_epoch, with a quorlog-request-id on each record.
Expected: no record of the old epoch is stored after that of the new one. With CONTROL=1 the gateway is killed instead."""
from harness import run_case
from lib_old_epoch import check_old_epoch_is_fenced

run_case(lambda: check_old_epoch_is_fenced(has_request_ids=True))
