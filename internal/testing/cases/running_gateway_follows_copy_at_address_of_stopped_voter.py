#!/usr/bin/env -S python3 -B
"""Steps: the voters stop for a cold copy, while a gateway keeps running. The copy starts, and its voter-1 gets the address of production's voter-1.
Production then resumes with its other four voters.
Expected: `status` through the gateway never shows the copy's voters, and an append that the gateway acknowledges after that is in production.
Control: the copy has only new addresses."""
import time

from harness import IS_CONTROL, QUORLOG, Cluster, are_ready, drop_packets, expect, list_warnings, run_case, run_command, start_members, wait_until
from lib_known import create_cold_copy


def check_gateway_stays_in_production():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready().voters[0].append_events("common", 5)
    time.sleep(1)
    copy = create_cold_copy(cluster)
    if not IS_CONTROL:
        copy.voters[0].ip = cluster.voters[0].ip
    copy.start_until_ready().voters[1].append_events("load-test", 5)
    time.sleep(5)
    shows_copy = copy.voters[1].address in run_command(QUORLOG, "status", "--servers", gateway.address).stdout
    # This keeps production's voters from admitting the copy's, as in voters_join_copy_at_address_of_stopped_voter.
    drop_packets(f"ip saddr {{ {', '.join(voter.ip for voter in cluster.voters[1:])} }} ip daddr {{ {', '.join(voter.ip for voter in copy.voters)} }}")
    start_members(cluster.voters[1:])
    wait_until(lambda: are_ready(cluster.voters[1:]), "production to resume")
    time.sleep(10)
    receipt = gateway.try_append(10, "payment")
    is_stored = receipt.items() <= cluster.voters[1].read_request_ids().items()
    summary = f"the gateway acknowledged {receipt}; in production: {is_stored}; status showed the copy: {shows_copy}; warnings: {list_warnings([gateway])}"
    expect(is_stored and not shows_copy, summary)
    return summary


run_case(check_gateway_stays_in_production)
