#!/usr/bin/env -S python3 -B
"""Steps: snapshots of the five volumes of an idle cluster run as a test cluster. Every --join and --voters has only addresses of its own cluster. A production
gateway is killed, and a test gateway gets its IP address. Before the next production append, one production voter that does not lead is killed.
Expected: gossip leads no production voter to the copy. The four other voters keep taking appends.
Control: no IP address is reused."""
import time

from harness import IS_CONTROL, Cluster, expect, list_states, list_warnings, run_case, stop_members
from lib_known import copy_directory, reuse_gateway_address


def check_production_continues():
    cluster, copy = Cluster(), Cluster("copy")
    old_gateway = cluster.add_member("gateway", "old-gateway")
    leader = cluster.start_until_ready().find_leader()
    acknowledged = leader.append_events("common", 5)
    time.sleep(2)
    for original, copied in zip(cluster.voters, copy.voters):
        copy_directory(original.data_directory, copied.data_directory)  # The log is idle, so this equals an atomic snapshot.
    copy.start_until_ready().voters[0].append_events("load-test", 20)
    if not IS_CONTROL:
        reuse_gateway_address(old_gateway, copy)
    stop_members([next(voter for voter in cluster.voters if voter is not leader)])
    time.sleep(20)
    receipt = leader.try_append(15, "payment")
    expect(receipt, f"four production voters run, and acknowledge no append; states: {list_states(cluster.voters)}; warnings: {list_warnings(cluster.voters)}")
    stored = leader.read_request_ids()
    expect(stored == acknowledged | receipt, f"a leader read returns {stored or 'an error'}; warnings: {list_warnings(cluster.voters)}")
    return "production continued"


run_case(check_production_continues)
