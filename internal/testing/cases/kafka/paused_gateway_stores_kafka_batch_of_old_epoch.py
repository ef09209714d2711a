#!/usr/bin/env -S python3 -B
"""Steps: a gateway takes a large batch of an idempotent librdkafka producer, cannot pass it on, and is paused. The producer gives the batch up,
takes a new epoch, and stores a later record through another gateway. The first gateway then continues, before the batch's deadline.
Expected: the batch of the old epoch is not stored after that record. With CONTROL=1 the gateway is killed instead."""
from harness import run_case
from lib_old_epoch import check_old_epoch_is_fenced

run_case(lambda: check_old_epoch_is_fenced(has_request_ids=False))
