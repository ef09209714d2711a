#!/usr/bin/env -S python3 -B
"""Steps: snapshots of the five volumes of an idle cluster run as a test cluster. Every --join and --voters has only addresses of its own cluster. A production
gateway is killed, and a test gateway gets its IP address. Before the next production append, one production voter that does not lead is killed.
Expected: gossip leads no production voter to the copy. The four other voters keep taking appends.
Control: no IP address is reused."""
import time

from harness import expect, list_states, list_warnings, run_case, stop_members
from lib_known import start_beside_snapshot_copy


def check_production_continues():
    cluster, _, acknowledged = start_beside_snapshot_copy()
    leader = cluster.find_leader()
    stop_members([next(voter for voter in cluster.voters if voter is not leader)])
    time.sleep(20)
    receipt = leader.try_append(15, "payment")
    expect(receipt, f"four production voters run, and acknowledge no append; states: {list_states(cluster.voters)}; warnings: {list_warnings(cluster.voters)}")
    stored = leader.read_request_ids()
    expect(stored == acknowledged | receipt, f"a leader read returns {stored or 'an error'}; warnings: {list_warnings(cluster.voters)}")
    return "production continued"


run_case(check_production_continues)
