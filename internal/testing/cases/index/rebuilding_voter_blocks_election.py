#!/usr/bin/env -S python3 -B
"""Steps: the log has 1.6 GB in an S3 archive whose reads take 200 ms. One voter is down. Another restarts with one changed bit in
its request ID index, so it replicates and votes while it rebuilds the index. The leader's machine fails under load, and its last batch reaches only the
rebuilding voter. Three verified voters run, and two of them have a complete index and every acknowledged event.
Expected: a majority with intact logs elects a leader, and appends resume within 30 s. The outage does not depend on the
size of the archive. The control leaves the index intact."""
import time

from harness import IS_CONTROL, NO_CHECKPOINT_FLAGS, Cluster, drop_packets, expect, list_states, list_warnings, run_case, stop_members, wait_until
from lib_stress import Load, damage_index, fill_log, get_setting, mount_memory_disk, start_s3_server


def check_appends_resume():
    mount_memory_disk("production")
    cluster = Cluster(voter_flags=[*start_s3_server(get_setting("READ_LATENCY", "200ms")), "--local-window", "128MiB", "--memory-limit", "1GiB", *NO_CHECKPOINT_FLAGS])
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    fill_log(cluster, gateway, 400_000)
    leader = cluster.find_leader()
    absent, rebuilding, *healthy = [voter for voter in cluster.voters if voter is not leader]
    load = Load([gateway], 1, "", "-clients", 50, "-interval", "100ms")
    stop_members([rebuilding])
    if not IS_CONTROL:
        damage_index(rebuilding)
    rebuilding.start_process()
    wait_until(lambda: rebuilding.get_status().get("state") == "replica", f"{rebuilding.name} to replicate")
    stop_members([absent])
    wait_until(lambda: load.measure(3)["acknowledged"] > 200, "the cluster to carry the load before the fault")
    drop_packets(*(f"ip saddr {leader.ip} ip daddr {voter.ip}" for voter in healthy))
    time.sleep(0.15)
    stop_members([leader])
    start_time = time.monotonic()
    has_resumed = gateway.try_append(30)
    running = [rebuilding, *healthy]
    observation = (f"the states are {list_states(running)}, the warnings {list_warnings(running)}, and waiting_for is "
                   f"{[voter.get_status().get('waiting_for') for voter in running]}")
    late_receipt = has_resumed or gateway.try_append(100)
    outage = f"{'' if late_receipt else 'over '}{time.monotonic() - start_time:.1f} s"
    expect(has_resumed, f"appends stopped for {outage} with three voters running; after 30 s {observation}")
    return f"appends resumed after {outage}"


run_case(check_appends_resume, go_programs=["paced_clients", "slow_s3"])
