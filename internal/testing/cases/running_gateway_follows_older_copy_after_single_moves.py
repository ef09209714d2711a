#!/usr/bin/env -S python3 -B
"""Steps: a snapshot of the idle voters is taken. Three of production's voters then move one at a time, with no commit, and the gateway restarts with their new addresses in --join.
Production's voters stop. The copy starts, and its voter-1 gets the address of production's voter-1. Production then resumes with its other four voters.
Expected (loss-37; docs/other-histories.md excepts only a copy whose voters state no former addresses): an append that the gateway then acknowledges is in production.
Control: no voter moves."""
import signal
import time

from harness import IS_CONTROL, Cluster, allocate_ip, are_ready, drop_packets, expect, list_warnings, run_case, start_members, stop_members, wait_until
from lib_known import copy_directory


def check_gateway_stays_in_production():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready().voters[0].append_events("common", 5)
    time.sleep(2)
    copy, leader = Cluster("copy"), cluster.find_leader()
    for original, copied in zip(cluster.voters, copy.voters):
        copy_directory(original.data_directory, copied.data_directory)  # The log is idle, so this equals an atomic snapshot.
    for voter in [] if IS_CONTROL else [voter for voter in cluster.voters[1:] if voter is not leader][:3]:
        stop_members([voter], signal.SIGTERM)
        voter.ip = allocate_ip()
        voter.replace_runtime_directory()
        voter.start_process()
        wait_until(lambda: are_ready(cluster.members), f"{voter.name} to move")
    stop_members([gateway], signal.SIGTERM)
    gateway.start_process()
    wait_until(gateway.is_ready, "the gateway to restart")
    time.sleep(2)
    wait_until(lambda: {voter["address"] for voter in gateway.get_status()["voters"]} == {voter.address for voter in cluster.voters}, "the gateway to know the addresses")
    stop_members(cluster.voters)
    copy.voters[0].ip = cluster.voters[0].ip
    copy.start_until_ready().voters[1].append_events("load-test", 20)
    time.sleep(12)
    # This keeps production's voters from admitting the copy's, as in voters_join_copy_at_address_of_stopped_voter.
    drop_packets(f"ip saddr {{ {', '.join(voter.ip for voter in cluster.voters[1:])} }} ip daddr {{ {', '.join(voter.ip for voter in copy.voters)} }}")
    start_members(cluster.voters[1:])
    wait_until(lambda: are_ready(cluster.voters[1:]), "production to resume")
    time.sleep(10)
    receipt = gateway.try_append(10, "payment")
    summary = (f"the gateway acknowledged {receipt}; in the copy: {'payment' in copy.voters[1].read_request_ids().values()}; "
               f"it dials {[voter['address'] for voter in gateway.get_status()['voters']]}; production is {cluster.servers}; warnings: {list_warnings([gateway])}")
    expect(receipt.items() <= cluster.voters[1].read_request_ids().items(), summary)
    return summary


run_case(check_gateway_stays_in_production)
