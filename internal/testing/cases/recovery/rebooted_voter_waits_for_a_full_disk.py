#!/usr/bin/env -S python3 -B
"""Steps: the disk of voter-1 fills up, so it can store no more batches. The other four voters go on. voter-4 is in another zone,
100 ms away. voter-2 then reboots, while voter-3, voter-4 and voter-5 are verified, healthy and reachable.
Expected: voter-2 recovers by itself from those three voters, and the cluster then survives the loss of voter-3.
With CONTROL=1 the disk of voter-1 is not filled."""
import time

from harness import IS_CONTROL, Cluster, expect, list_states, poll_until, require, run_case, stop_members, wait_until
from lib_voters import append_one_segment, delay_packets_to, fill_disk, measure_seconds, mount_disk, wait_for_disk_warning

RECOVERY_TIMEOUT_SECONDS = 60


def check_rebooted_voter_recovers():
    cluster = Cluster()
    full, rebooted, killed, distant, leader = cluster.voters
    mount_disk(full)
    cluster.start_until_ready()
    cluster.transfer_leadership(leader)
    if not IS_CONTROL:
        fill_disk(full)
        wait_for_disk_warning(full)
    append_one_segment(leader, "scan")
    end_offset = leader.get_status()["end_offset"]
    wait_until(lambda: distant.get_status().get("end_offset", 0) >= end_offset, f"{distant.name} to have the segment")
    delay_packets_to([distant], delay_ms=100)
    require(distant.try_append(10), f"{distant.name} is unreachable with the delay")

    stop_members([rebooted])
    rebooted.replace_runtime_directory()
    rebooted.start_process()
    start_time = time.monotonic()
    has_recovered = poll_until(rebooted.is_ready, RECOVERY_TIMEOUT_SECONDS)
    elapsed_seconds, states, status = measure_seconds(start_time), list_states(cluster.voters), rebooted.get_status()
    require(set(states[2:]) <= {"leader", "replica"} and leader.try_append(10), f"the three other voters are not healthy: {states}")
    stop_members([killed])
    receipt = leader.try_append(10)
    expect(has_recovered and receipt,
           f"{elapsed_seconds} s after the reboot the states are {states}; {rebooted.name} has waiting_for {status.get('waiting_for')} and "
           f"warnings {status.get('warnings')}; after a kill of {killed.name}, an append was {'' if receipt else 'not '}acknowledged within 10 s")
    return f"{rebooted.name} recovered after {elapsed_seconds} s, and appends continued without {killed.name}"


run_case(check_rebooted_voter_recovers)
