#!/usr/bin/env -S python3 -B
"""Steps: a cluster of v0.2.0 takes appends. One replica's syncs take 100 ms. It gets SIGTERM and exits with 0, as in the first step of
its upgrade. The new release's `verify` checks its directory. This is repeated for up to four replicas. With CONTROL=1 the load ends first.
Expected: `verify` exits 0, as that of v0.2.0 does, because nothing is damaged."""
from harness import IS_CONTROL, run_case
from lib_lagging_previous_release import PREVIOUS_RELEASE, check_verify_accepts_directory

run_case(lambda: check_verify_accepts_directory([], 3000, is_idle=IS_CONTROL), revisions=[PREVIOUS_RELEASE])
