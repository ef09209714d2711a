#!/usr/bin/env -S python3 -B
"""Steps: a cluster of v0.2.0 takes appends. One replica's syncs take 100 ms. It gets SIGTERM and exits with 0, as in the first step of
its upgrade. The new release's `verify` checks its directory. This is repeated for up to four replicas. The voters have --local-window 16MiB, and so one segment of 4 MiB. CONTROL=1 has the default window.
Expected: `verify` exits 0, as that of v0.2.0 does, because nothing is damaged."""
from harness import IS_CONTROL, create_archive_flags, run_case
from lib_lagging_previous_release import PREVIOUS_RELEASE, check_verify_accepts_directory

run_case(lambda: check_verify_accepts_directory([] if IS_CONTROL else [*create_archive_flags("1h"), "--local-window", "16MiB"], 500), revisions=[PREVIOUS_RELEASE])
