"""The states in which intact voters wait for a takeover. Each function returns the acknowledged events, and the voters A to E."""
import shutil
import time

from harness import IS_CONTROL, are_ready, start_members, stop_members, wait_until
from lib_known import copy_directory, cut_power, start_until_incarnation_is_written


def reboot_with_one_rollback(cluster):
    a = cluster.find_leader()
    b, c, d, e = [voter for voter in cluster.voters if voter is not a]
    acknowledged = a.append_events("before", 5)
    time.sleep(0.5)
    cut_power([c])
    copy_directory(c.data_directory, "image")
    c.start_process()
    wait_until(c.is_ready, "C to recover")
    stop_members([d, e, a])
    a.start_process()
    acknowledged |= b.append_events("payment", 5)
    cut_power(cluster.voters)
    if not IS_CONTROL:
        copy_directory("image", c.data_directory)
    start_members(cluster.voters)
    return acknowledged, (a, b, c, d, e)


def lose_two_disks_after_abandoned_replacement(cluster):
    a = cluster.find_leader()
    b, c, d, e = [voter for voter in cluster.voters if voter is not a]
    acknowledged = a.append_events("before", 5)
    stop_members([d])
    replacement = cluster.create_replacement(d)
    if not IS_CONTROL:
        start_until_incarnation_is_written(replacement)
    stop_members([a, b, c])
    time.sleep(2.5)
    stop_members([e] if IS_CONTROL else [e, replacement])
    start_members([a, b, c, d])
    wait_until(lambda: are_ready([a, b, c, d]), "A, B, C and D to be ready")
    acknowledged |= d.append_events("payment", 5)
    cut_power(cluster.voters)
    for voter in (a, b):
        shutil.rmtree(voter.data_directory)
    start_members(cluster.voters)
    return acknowledged, (a, b, c, d, e)
