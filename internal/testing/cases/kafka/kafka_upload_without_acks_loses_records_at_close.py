#!/usr/bin/env -S python3 -B
"""Steps: with no fault, kcat uploads three files of 40 MB with `acks=0`, and loads metadata every 20 ms, so that a Metadata response is outstanding when it exits.
The gateway reads more slowly than kcat writes. Its response to the closed socket causes a reset, which discards the batches that it has not read.
Expected: with `acks=0` only the answer is omitted, so every line is stored.
With CONTROL=1, kcat keeps its default interval of 5 minutes."""
from harness import run_case
from lib_upload_without_acks import check_all_lines_are_stored

run_case(check_all_lines_are_stored)
