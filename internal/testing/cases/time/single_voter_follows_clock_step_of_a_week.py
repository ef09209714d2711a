#!/usr/bin/env -S python3 -B
"""Steps: the wall clock of a running single voter is a week ahead for one append, and is then corrected.
Expected: once the clock is correct, new events have timestamps within a minute of the real time. The append during the step may be refused.
Control: the clock is shifted by 0 s."""
from harness import IS_CONTROL
from lib_single_voter_clock import run_step_case

run_step_case(0 if IS_CONTROL else 7 * 86400)
