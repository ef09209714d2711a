#!/usr/bin/env -S python3 -B
"""Steps: a mock S3 server serves and lists an intact archive. It answers reads of one object with 404 for 6 s. The operator runs `restore`.
Expected: restore retries and has every event, and does not advise an --end-offset that discards intact events. CONTROL=1 answers with 503."""
from harness import IS_CONTROL, run_case
from lib_brief_s3_error import check_restore_retries_brief_error

run_case(lambda: check_restore_retries_brief_error(*((503, "ServiceUnavailable") if IS_CONTROL else (404, "NoSuchKey"))))
