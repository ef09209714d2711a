#!/usr/bin/env -S python3 -B
"""Steps: each voter has a disk of 900 MiB and a window of 128 MiB. The S3 archive has 1.2 GB, and its reads take 200 ms. One voter
restarts with one changed bit in its request ID index, while the log grows by 28 MB/s. The load ends after 50 s and at least 1 GB.
Expected: the voter rebuilds its index, and has the whole log and free space within 70 s after the end of the load.
The control restarts the voter with an intact index."""
import time

from harness import IS_CONTROL, NO_CHECKPOINT_FLAGS, Cluster, expect, poll_until, run_case, stop_members, stop_processes, wait_until
from lib_stress import Load, damage_index, fill_log, mount_memory_disk, start_s3_server


def check_voter_recovers():
    cluster = Cluster(voter_flags=[*start_s3_server("200ms"), "--local-window", "128MiB", "--memory-limit", "1GiB", *NO_CHECKPOINT_FLAGS])
    for voter in cluster.voters:
        mount_memory_disk(voter.data_directory, "900m")
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    fill_log(cluster, gateway, 300_000)
    leader = cluster.find_leader()
    voter = next(voter for voter in cluster.voters if voter is not leader)
    stop_members([voter])
    if not IS_CONTROL:
        damage_index(voter)
    voter.start_process()
    start_offset = leader.get_status()["end_offset"]
    load = Load([gateway], 1, "", "-clients", 4, "-callers", 70, "-interval", "40ms", "-size", 4000)
    time.sleep(50)
    wait_until(lambda: leader.get_status().get("end_offset", 0) > start_offset + 250_000, "1 GB of load")
    stop_processes(load.processes)
    end_offset = leader.get_status()["end_offset"]

    def has_recovered():
        status = voter.get_status()
        return status.get("ready") and status["end_offset"] >= end_offset and status["archive"]["free_bytes"] > 256 << 20

    is_recovered = poll_until(has_recovered, 70)
    status = voter.get_status()
    summary = (f"{voter.name} has ready={status.get('ready')}, end_offset {status.get('end_offset')} of {end_offset}, local_start_offset "
               f"{status['archive']['local_start_offset']} and {status['archive']['free_bytes']} free bytes; its warnings are {status.get('warnings')}")
    expect(is_recovered, f"70 s after the end of the load, {summary}")
    return summary


run_case(check_voter_recovers, go_programs=["paced_clients", "slow_s3"])
