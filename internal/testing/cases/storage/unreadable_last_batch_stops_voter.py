#!/usr/bin/env -S python3 -B
"""Steps: those of unreadable_sector_in_last_segment_is_never_repaired, but the bad sector is under the newest event.
Expected: the voter recovers from the other members, and is ready within 30 s.
Control: the read returns the changed bit instead of EIO. It needs root and mkfs.btrfs."""
import os
import runpy

os.environ["LAST_BATCH"] = "1"
runpy.run_module("unreadable_sector_in_last_segment_is_never_repaired")
