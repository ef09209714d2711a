#!/usr/bin/env -S python3 -B
"""Steps: a cluster of v0.2.0 has an atomic append of 4 events. `read --topic --limit 2` of v0.2.0 exports a part of it, and this release's `append` imports that into
a new cluster. The whole topic is then copied.
Expected: the destination gets all 4 events. Any step may refuse the part.
Control: the source and its command are of this release."""
from harness import IS_CONTROL, QUORLOG
from lib_partial_export import OLD_EXECUTABLE, run_export_case

run_export_case(member_executable=None if IS_CONTROL else OLD_EXECUTABLE, read_executable=QUORLOG if IS_CONTROL else OLD_EXECUTABLE)
