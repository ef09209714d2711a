#!/usr/bin/env -S python3 -B
"""Steps: all voters of v0.2.0 are killed after appends that started a new segment. The copy of the surviving directory lacks that
segment, so it ends with a sealed one that has its sparse index file. This release's `verify` and `restore` read the copy.
Expected: `verify` reports the missing segment, and `restore` stops. CONTROL=1 runs the voters with this release."""
from harness import run_case
from lib_partial_previous_release import PREVIOUS_RELEASE, check_missing_last_segment_is_reported

run_case(lambda: check_missing_last_segment_is_reported(keeps_index_files=True), revisions=[PREVIOUS_RELEASE])
