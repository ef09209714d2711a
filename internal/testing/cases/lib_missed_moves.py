"""A gateway that misses three single moves, after one voter has missed three earlier ones."""
import signal
import time

from harness import IS_CONTROL, Cluster, allocate_ip, are_ready, drop_packets, expect, list_warnings, stop_dropping_packets, stop_members, wait_until
from lib_known import start_until_incarnation_is_written


def reboot_voter(voter, running_voters, is_moved):
    stop_members([voter], signal.SIGTERM)
    if is_moved:
        voter.ip = allocate_ip()
    voter.replace_runtime_directory()
    voter.start_process()
    wait_until(lambda: are_ready(running_voters), f"the voters after the start of {voter.name}")


def check_gateway_rejoins(do_all_voters_reboot, is_recovery_interrupted=False):
    cluster = Cluster()
    voters, gateway = cluster.voters, cluster.add_member("gateway")
    cluster.start_until_ready()
    gateway.append_events("first", 3)
    if not IS_CONTROL:
        stop_members(voters[4:], signal.SIGTERM)
    for index, voter in enumerate(voters[:4 if do_all_voters_reboot else 3]):
        reboot_voter(voter, voters[:4], is_moved=index < 3)
    if is_recovery_interrupted and not IS_CONTROL:
        voters[4].replace_runtime_directory()
        start_until_incarnation_is_written(voters[4])
        wait_until((voters[4].data_directory / "former-voters").exists, "the former addresses to be stored")
        stop_members(voters[4:])
    reboot_voter(voters[4], voters, is_moved=False)
    stop_members([gateway], signal.SIGTERM)
    gateway.start_process()
    gateway.append_events("second", 3)
    time.sleep(2)
    drop_packets(f"ip saddr {gateway.ip}", f"ip daddr {gateway.ip}")
    for index, voter in enumerate(voters):
        reboot_voter(voter, voters, is_moved=index < 3)
    stop_dropping_packets()
    expect(gateway.try_append(20), f"after 20 s the gateway warns: {list_warnings([gateway])}")
    return "the gateway rejoined"
