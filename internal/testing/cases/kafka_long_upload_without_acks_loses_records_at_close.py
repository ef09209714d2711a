#!/usr/bin/env -S python3 -B
"""Steps: as in kafka_upload_without_acks_loses_records_at_close, but the backlog outlasts half of the producer's request timeout, which is 20 ms here.
The gateway must then answer Metadata, and an answer after kcat's exit causes a reset, which discards the unsent batches.
Expected: with `acks=0` only the answer is omitted, so every line is stored.
With CONTROL=1, kcat keeps its default metadata interval of 5 minutes."""
from harness import run_case
from lib_upload_without_acks import check_all_lines_are_stored

run_case(lambda: check_all_lines_are_stored("-X", "request.timeout.ms=20"))
