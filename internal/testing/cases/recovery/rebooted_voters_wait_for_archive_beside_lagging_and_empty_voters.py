#!/usr/bin/env -S python3 -B
"""Steps: those of attested_voters_wait_for_archive_beside_one_lagging_voter, but all five voters start without an attestation, one on an empty disk.
Expected (docs/guarantees.md): the cluster resumes. CONTROL=1 leaves the archive intact."""
import os
import runpy

os.environ["VARIANT"] = "empty"
runpy.run_module("attested_voters_wait_for_archive_beside_one_lagging_voter")
