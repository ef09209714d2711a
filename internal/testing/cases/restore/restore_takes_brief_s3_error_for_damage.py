#!/usr/bin/env -S python3 -B
"""Steps: a mock S3 server serves an intact archive. It answers reads of one object with 503 for OUTAGE_SECONDS, as a store does while one of
its storage nodes restarts. The operator runs `restore`.
Expected: restore retries as in any other outage and has every event, and does not advise an --end-offset that discards intact events.
CONTROL=1 answers the reads of all objects with 503 for that time."""
from harness import run_case
from lib_brief_s3_error import check_restore_retries_brief_error

run_case(lambda: check_restore_retries_brief_error(503, "ServiceUnavailable"))
