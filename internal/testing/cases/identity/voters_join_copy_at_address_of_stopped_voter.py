#!/usr/bin/env -S python3 -B
"""Steps: production is stopped to take a cold copy. The copy's voter-1 gets the IP address of production's voter-1, which stays down.
The copy takes further events. The four other production voters then start, with their own directories and unchanged flags.
Expected: one foreign directory does no harm. Production resumes, and shows no event of the copy.
Control: the copy's voter-1 has another address."""
from harness import run_case
from lib_namesake import check_production_resumes

run_case(lambda: check_production_resumes(0))
