#!/usr/bin/env -S python3 -B
"""Steps: as in empty_voters_of_copy_lower_move_term, but the copy's voters 3 and 4, which alone know the original's last term, never reach the archive.
Expected: `restore` with one of the original's directories asks about the move, and with the printed --end-offset the log ends at offset 40, where the original's does.
Control: the copy has all five directories."""
from harness import run_case
from lib_lagging_copy import check_restore_ends_with_original

run_case(lambda: check_restore_ends_with_original(is_archive_mounted_later=False))
