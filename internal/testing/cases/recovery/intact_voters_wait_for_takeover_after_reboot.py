#!/usr/bin/env -S python3 -B
"""Steps: every voter has stored a batch after the first assignments of the slots. An image of voter C is taken, and C later reboots. D and E are down during an election and an append. All hosts lose power, and C returns from its image.
All five voters run, and four have intact disks.
Expected: with one lost disk, the cluster resumes without an operator, and has every acknowledged event.
Control: C keeps its disk."""
from harness import run_case
from lib_image_after_election import check_cluster_resumes

run_case(lambda: check_cluster_resumes(waits_for_assignments=True))
