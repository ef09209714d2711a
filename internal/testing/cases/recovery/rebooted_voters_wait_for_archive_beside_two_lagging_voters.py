#!/usr/bin/env -S python3 -B
"""Steps: those of rebooted_voters_wait_for_archive_beside_lagging_voter, with two stopped voters.
Expected (docs/guarantees.md): the cluster resumes once all five run. CONTROL=1 leaves the archive intact."""
import os
import runpy

os.environ["LAGGING_COUNT"] = "2"
runpy.run_module("rebooted_voters_wait_for_archive_beside_lagging_voter")
