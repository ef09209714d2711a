#!/usr/bin/env -S python3 -B
"""Steps: four voters restart with their disks at new addresses, while the fifth keeps running. A gateway starts with the five original addresses in --join.
Expected: the gateway appends, because the voter that stayed shows that the cluster is no copy."""
import signal

from harness import Cluster, are_ready, expect, list_warnings, run_case, start_members, stop_members, wait_until
from lib_outdated_seeds import start_with_voters


def check_gateway_appends():
    cluster = Cluster().start_until_ready()
    cluster.voters[0].append_events("before", 5)
    originals = list(cluster.voters)
    stop_members(originals[:4], signal.SIGTERM)
    for index, original in enumerate(originals[:4]):
        cluster.voters[index] = cluster.create_replacement(original)
        cluster.voters[index].data_directory = original.data_directory
    start_members(cluster.voters[:4])
    wait_until(lambda: are_ready(cluster.voters), "all voters to be ready")
    gateway = cluster.add_member("gateway")
    start_with_voters(gateway, originals)
    expect(gateway.try_append(25), f"the gateway acknowledges no append for 25 s; warnings: {list_warnings([gateway])}")
    return "the gateway appends"


run_case(check_gateway_appends)
