#!/usr/bin/env -S python3 -B
"""Steps: voter-1's host is down while the other four voters move at once, with an attestation. voter-5 then stops. voter-1 returns at a new address, and voter-2 and voter-3 move, one at a time.
voter-4 stays verified, and voter-5 reboots. The rest is as in gateway_rejects_moves_after_one_voter_was_down.
Expected (hang-162): the gateway follows the two voters that are still in its --join. CONTROL=1 removes voter-5's relocation-baseline before its reboot."""
import signal
import time

from harness import IS_CONTROL, QUORLOG, Cluster, allocate_ip, are_ready, drop_packets, expect, list_warnings, run_case, run_required, start_members, stop_dropping_packets, stop_members, wait_until
from lib_missed_moves import reboot_voter


def check_gateway_rejoins():
    cluster = Cluster()
    voters, gateway = cluster.voters, cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("first", 3)
    stop_members(cluster.members, signal.SIGTERM)
    moved = voters[1:]
    for voter in moved:
        voter.ip = allocate_ip()
        voter.replace_runtime_directory()
    start_members(moved)
    wait_until(lambda: all(voter.get_status().get("warnings") for voter in moved), "the voters to wait for voter-1")
    run_required(QUORLOG, "recover", "--attest-not-restored", "--servers", ",".join(voter.address for voter in moved))
    wait_until(lambda: are_ready(moved), "the moved voters", 10)
    voters[1].append_events("moved", 3)
    stop_members(voters[4:], signal.SIGTERM)
    for voter in voters[:3]:
        reboot_voter(voter, voters[:4], is_moved=True)
    if IS_CONTROL:
        (voters[4].data_directory / "relocation-baseline").unlink()
    reboot_voter(voters[4], voters, is_moved=False)
    gateway.start_process()
    gateway.append_events("second", 3)
    time.sleep(2)
    print("in use and former:", [voter.address for voter in voters if voter.address.encode() in (voters[4].data_directory / "former-voters").read_bytes()])
    drop_packets(f"ip saddr {gateway.ip}", f"ip daddr {gateway.ip}")
    for index, voter in enumerate(voters):
        reboot_voter(voter, voters, is_moved=index < 3)
    stop_dropping_packets()
    expect(gateway.try_append(15), f"after 15 s the gateway warns: {list_warnings([gateway])}")
    return "the gateway rejoined"


run_case(check_gateway_rejoins)
