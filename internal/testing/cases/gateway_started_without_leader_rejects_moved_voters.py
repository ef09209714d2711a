#!/usr/bin/env -S python3 -B
"""Steps: voters 1 to 3 are in a gateway's --join. The gateway starts while the cluster has no quorum. Those three voters then start with their disks
at new addresses, and the cluster resumes with the two that stayed. No copy of the cluster exists.
Expected: the two voters that the gateway still reaches tell it of the leader, and it appends. Control: the gateway starts before the outage."""
from harness import run_case
from lib_outdated_seeds import check_gateway_follows_moved_voters

run_case(lambda: check_gateway_follows_moved_voters(3))
