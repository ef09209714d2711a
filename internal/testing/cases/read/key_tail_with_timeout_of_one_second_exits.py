#!/usr/bin/env -S python3 -B
"""Steps: `quorlog tail --key parcel --timeout 1s` follows the log. Three voters are paused for 30 s, and the other members answer that they have no leader.
Expected (docs/cli.md, --timeout): "A running tail keeps waiting while members answer that they have no leader". CONTROL=1 kills the voters instead, so their ports refuse."""
from harness import run_case
from lib_tail_timeout import check_tail

run_case(lambda: check_tail("1s"))
