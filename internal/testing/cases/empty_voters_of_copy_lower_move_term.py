#!/usr/bin/env -S python3 -B
"""Steps: voter-5 stops. The others elect a leader in a later term, and acknowledge 30 events that they do not upload. A copy of the directories of voters 3 to 5 runs
at other addresses with two empty voters, by mistake with the original's --archive, and takes 20 appends. Voters 3 and 4 reach the archive only after the move was recorded.
The operator restores the original from the archive and one of its directories, and passes the printed --end-offset.
Expected: the restored log ends at offset 40, where the original's does.
Control: the copy has all five directories."""
from harness import run_case
from lib_lagging_copy import check_restore_ends_with_original

run_case(lambda: check_restore_ends_with_original(is_archive_mounted_later=True))
