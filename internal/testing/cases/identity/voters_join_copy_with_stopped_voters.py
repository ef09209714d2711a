#!/usr/bin/env -S python3 -B
"""Steps: those of voters_join_copy_at_address_of_stopped_voter, but two voters of the copy are stopped when production starts.
Expected: production resumes, and shows no event of the copy. Control: the copy's voter-1 has another address."""
from harness import run_case
from lib_namesake import check_production_resumes

run_case(lambda: check_production_resumes(2))
