#!/usr/bin/env -S python3 -B
"""Steps: the disk of voter-1 fills up, so it can store no more batches. The other four voters go on. A power cut then reboots
voter-2, voter-3 and voter-4. All five voters run and reach each other, and four have intact disks with free space.
Expected: the cluster resumes once all five run. At the least, `quorlog status` names voter-1 as the voter that the others wait
for, and `quorlog recover --attest-not-restored` is accepted and resumes the cluster.
With CONTROL=1 the disk of voter-1 is not filled."""
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, list_states, run_case, run_command, start_members, stop_members
from lib_voters import append_one_segment, fill_disk, measure_seconds, mount_disk, wait_for_disk_warning


def check_cluster_resumes():
    cluster = Cluster()
    full, *rebooted, leader = cluster.voters
    mount_disk(full)
    cluster.start_until_ready()
    cluster.transfer_leadership(leader)
    if not IS_CONTROL:
        fill_disk(full)
        wait_for_disk_warning(full)
    append_one_segment(leader, "scan")

    stop_members(rebooted)
    for voter in rebooted:
        voter.replace_runtime_directory()
    start_members(rebooted)
    start_time = time.monotonic()
    if leader.try_append(10):
        return f"appends resumed after {measure_seconds(start_time)} s"
    waiting_for = {voter.name: voter.get_status().get("waiting_for") for voter in cluster.voters}
    remedy = [line for line in run_command(QUORLOG, "recover", "--servers", cluster.servers).stdout.splitlines() if "remedy" in line]
    attestation = run_command(QUORLOG, "recover", "--servers", cluster.servers, "--attest-not-restored")
    receipt = leader.try_append(15)
    expect(receipt and all(full.name in waiting_for[voter.name] for voter in rebooted),
           f"{'an' if receipt else 'no'} append after {measure_seconds(start_time)} s with the states {list_states(cluster.voters)}; waiting_for is {waiting_for}; "
           f"`quorlog recover` says {remedy}; --attest-not-restored says {attestation.stderr!r}")
    return f"the status named {full.name}, and appends resumed after --attest-not-restored"


run_case(check_cluster_resumes)
